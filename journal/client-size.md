# The client's size, and its import cycles

## Problem

The goal for 0.5 was at most 18,000 source lines in the client, the verifier and the wire, with no import cycle between the client's
modules. It came from a design review of 0.4.0, which estimated each part after its detectors and four of its five schedulers had gone.
The result is far from it: the code grew.

The table counts the lines of `src/**/*.rs`. *Product* leaves out the unit tests there, and *code* also comments and blank lines.

| commit | all | product | code |
|---|---|---|---|
| 0.4.0 (36e062b2) | 27,535 | 24,771 | 19,311 |
| before this pass (18183dd0) | 31,382 | 28,679 | 22,236 |
| after it (bbe2c553) | 30,571 | 27,844 | 21,547 |

Nearly all of that fall is a move, and no simplification: about 790 lines that only nodes and test tools use are now in
`superblock-responder` and the node. The later rows also lack `superblock-net`, 1,472 product lines whose predecessors 0.4.0 had in its wire.

| product lines | 0.4.0 | after | what was added |
|---|---|---|---|
| a sync's requests, dispatch and retries | 4,856 | 7,429 | tickets, the entry search, attestations, complaints, WebSockets |
| its planner | 1,744 | 1,675 | |
| calls, queries and reports | 5,454 | 6,709 | admission of queries, lists before the draw, a platform for browsers |
| state and peer memory | 1,823 | 1,480 | |
| the native driver | 2,363 | 2,337 | |
| verifier | 3,936 | 4,672 | monitors, the floor, control requests |
| wire | 4,599 | 3,551 | the messages of all these, less what has moved out |

## What was tried

| search | result |
|---|---|
| Unused items. A `#[deprecated]` note on every public function, constant, field and variant makes one `cargo check` list all their uses. | One constant was unused, and one flag was read only by a test. |
| Repeated code, by equal runs of five lines and by reading | The formats of hashes and keys existed twice. Queries already share the sync's table and scheduler, and what remains of `query/` is another protocol. |
| Layers that only forward | The native session and its monitor, a constructor of the sync, and a callback that no caller used. |

Those deletions saved 164 lines. Removing the cycles and splitting four files added 80 of imports and headers.

Left in place:

- **Stripes**, a part of an update beside a claim. Only wallets of 0.3.0 ask for them. They are about 20 lines of the wire, but 44 files name them,
  with the published vectors, a metric and a flood.
- **The wait for an unready node without known tips**, about 20 lines, also for 0.3.0. Deleting it would let the verifier adopt more.
- **Overload marks.** A claim's mark still tells a sync that its machine is busy, and wallets of 0.4.0 need them.
- **`PeerRequest` and `CookieKey`**, 300 lines that only nodes use. A move would make the static key's exchange and the cookie's bytes public.

So a much smaller client needs fewer rules or features, and each such change needs its measurement. The largest candidates are
`supporter_count`, which a list with monitors ignores; the detectors that the [window rule](window-rule.md) did not replace; and the rules of
`sync/dispatch/` for an idle and a loaded network, which exist side by side.

## Cycles

The client's core had four cycles between its top modules, and five below them. `scripts/check-import-cycles` now rejects any between
sibling modules of the two client crates, also through a re-export.

The hard one was between the planner, which reads the dispatcher's state, and the dispatcher, which follows its plan.

| option | why not |
|---|---|
| Move the state into a module below both | The planner could then read the table and the scheduler, which privacy now prevents. |
| A trait for the planner's view | About 20 methods that only forward. |
| **Put the plan's types below both, and pass the planner to the dispatcher as a function** | Chosen: one parameter. |

The verifier's modules still import each other: `Evidence` has fields whose types are defined beside their rules.
