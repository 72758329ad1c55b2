# One wallet for operating systems and browsers

**Problem.** The state machines built for WebAssembly, but restarts, list updates, sends, following, reports and the rules of the state were 3,500 lines on Tokio and files.
A browser client would have repeated them, including the rules that keep a payment from being lost.

## The platform

Those calls are now `client-core`'s `Wallet<P: Platform>`. A platform has clocks, a timer, a `Session` that runs a state machine, and a `Storage`. The native `Client` dereferences to it.

- **Async functions, not further state machines.** Rewriting `send` and `follow` with inputs and actions would have changed their cancellation, which the wallet tests pin. `futures-lite`, `async-lock` and `event-listener` replace Tokio's macros and locks.
- **Randomness** is not in the trait: the Noise handshake already needs a backend of `getrandom`.
- **The code did not shrink.** The traits and their native delegation add more lines than the simpler futures save.
- **IndexedDB is asynchronous, and the rules read the state synchronously,** even in a destructor. So the browser keeps a copy, and its refreshes and writes form one queue, which a call drains before its promise settles.
  A blocking swap runs under the state's lock as before. During an asynchronous one, other calls can stage changes, so `finish_write` keeps those.
- A generic `impl Future` with `'static` bounds in `Storage` made every call's future lose `Send`, through a limit of the compiler. That one method returns a box.

## Pauses

Timers of a throttled or frozen tab are late, which the link clock already treats as a pause. So a background tab never gives up on a silent entry before its deadline.
`performance.now` can stop while the system sleeps, so the clock adds each jump of `Date.now` ahead of it.

## Size

The limit is 550 KB after gzip. Each row includes those above it, and other changes to the core landed between some of them.

| change | gzipped KB |
|---|---|
| `opt-level = "s"`, fat LTO | 867 |
| `"z"`, and the standard library's `optimize_for_size`: sorting alone had 376 KB before gzip | 690 |
| `panic=immediate-abort`, no precomputed curve tables, boxed calls | 609 |
| SIMD, which copies 16 bytes at once | 593 |
| `wasm-opt`: ordering the functions by name gives 17 KB, its passes 6 KB | 569 |
| query handlers and state updates as trait objects, no `serde_json`, compact SHA-2 and curve code | 548 |
| legacy symbol names, so that the instances of a generic function are adjacent | 548 |
| `memory.copy` instead of inlined copies | 530 |

Skipping `local-cse`, `ssa-nomerge` and `merge-locals` later gave about 3 KB more.
`wasm-opt -Oz` alone gained 5 KB, and `-Z inline-mir=no` nothing.
A panic is now a trap without a message. Each poll runs inside a JavaScript `try`, so that the calls reject instead of hanging; no test causes one.
Numbers cross as `bigint`, because the serializer refuses a `number` above 2^53, and a hostile claim can have any height.

### After release 0.5.0

The fixes of the verifier and the sync took the module from 531 to 568 KB. To find the causes, each function was compressed after the 24 KB that precede it.
`BTreeMap` and `BTreeSet` had 49 KB in 871 functions, because each layout of keys and values repeats the balancing code. TOML had 36 KB.

| change, each by itself | gzipped bytes |
|---|---|
| none | 568,151 |
| **`LiteMap`, a sorted vector, for the maps by request, machine, peer and tip** | 530,965 |
| **`--inline-max-stacksize=32`: LLVM no longer inlines a function with a larger frame into its only caller** | 555,131 |
| `--enable-gvn-hoist --enable-gvn-sink` | 568,726 |
| no sinking, machine LICM, constant hoisting or tail duplication | 573,075 |
| `--inline-call-penalty=5` | 579,573 |

After `LiteMap`, the frame limit gains less: limits of 0, 16 and 64 bytes gave 527,565, 523,786 and 522,287.
`LiteMap` iterates in the order of `BTreeMap`, so no decision changes, and all platforms use it, so the native tests cover the browser's code.
An insertion moves the later entries. So the maps by transaction id remain B-trees, and so do those that need `range` or are stored.

With both, and with further fixes, the module had 532,265 bytes. **`wasm-opt --low-memory-unused`** gave 529,908, and adding **`--flatten --rereloop -Oz -Oz`** gave 527,158.
On an earlier build, `--gufa` gained 1 KB, and LLVM's inline thresholds 0 and 25 cost 3 and 15 KB.

## Time

`check-package HISTORY` on 6 cores: 4 million blocks, 13 peers of which 4 serve a marked fork of 50,000 blocks, 3 monitors, and headless Chromium behind a proxy that adds 100 ms to each round trip, TCP's handshake included.
One run of 10 new profiles. The entry had `ws://`, so TLS would add a round trip. The times include the write to IndexedDB, and not the download of the module.

| sync | ms | bytes | headers |
|---|---|---|---|
| first | 602 to 659 | 16,346 | 315 |
| again, in a new tab | 471 to 490 | 1,907 | 9 |

## A fork needs the marks

Only its claimants can show where a fork begins, and a browser cannot reach them. So it verifies only while the monitors' marks exclude every drawn peer on a fork.
The first measurement started as soon as those were marked, and its first sync ended with `deadline`. The likely cause is that honest peers were still marked down after their start,
and took some of the 5 exclusions that 13 peers allow, because a fork is marked only as down too. That was not traced. The tests now wait until no other peer is marked.
