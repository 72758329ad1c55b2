# Asynchronous calls and packages

## Problem

The bindings of 0.2.0 only blocked. A Kotlin or Swift app had to write its own threading and cancellation, Ctrl-C in
Python waited for the call (up to 45 s, and forever in `follow`), and there was no package to install.

## Options

| option | finding | |
|---|---|---|
| UniFFI's `async fn` | Read, not built. Its Swift template never cancels the Rust future. Every Kotlin caller would need kotlinx-coroutines. The futures need a Tokio runtime that outlives the call, and so a thread between calls and across `fork`. | no |
| A blocking call on a thread, wrapped in each language | One helper and one line per call in each language. A waiting follower holds a thread. | chosen |
| Swift overloads with the blocking calls' names | In an `async` function the compiler prefers the `async` overload, so released callers would stop compiling. | no: `AsyncWalletClient` |
| Ctrl-C by a callback that Rust polls | `ctypes` discards an exception from a callback, and the polling wakes an idle phone. | no |
| Ctrl-C by a worker thread, while the main thread waits | Works for every signal handler. `follow` is repeated in Python, so that its listener stays on the caller's thread. | chosen |

UniFFI's enums are exhaustive in Kotlin and Swift, so sets that can grow are strings.

## Wrong guesses

- `&[u8]` as an argument becomes a `ByteBuffer` in Kotlin. `Vec<u8>` gives the expected `ByteArray`.
- A star import of the generated module hid the subclasses from mypy, and mypy cannot see the variants of a generated
  exception. The package now names its exports and declares the variants.
- The first kill test took whichever came first of a line count and a random time, so the time hid most lines. They now
  alternate.
- The first run gave 35 KB for 200 payments, less than their paths need. Only one generated block in 100 has a payment, so the
  sample was far smaller than 200. The benchmark now asserts the count.
- The benchmark was to use `netem`, which not every kernel has. It uses a relay, which also counts the bytes.
