# A second verifier, written from the protocol page

## Problem

`docs/protocol.md` claims to be enough to write a verifier from. Only writing one tests that. The
verifier in `python/` was written from the page and `vectors.json`, before reading any Rust source.

## What the page lacked

Nothing on it was wrong: the first version reproduced the vectors and gave the executable's verdict on
every input. These points needed a guess, which `superblock verify` then confirmed. All are now stated.

| gap | answer |
|---|---|
| Whether `1 .. 32` and "from window to level" include the end. `..` is exclusive in Rust. | Both ends are included. |
| `counts[0 .. 129]` suggested a bound, but the walk reads `counts[window + 1]`. | Every count starts at 0. |
| Whose `block_work` is the implied `work_gap` | The new header's |
| The walk follows interlinks, which a verifier lacks. | It steps through the file's headers. |
| The leader among tips of equal work | The file named first |
| Whether the cap applies before the best level is chosen, and what `verify` prints | After; the uncapped weight and the cap |
| What `transaction` is in the vectors | The block's only transaction |

The section on messages was not implemented, so it is not shown to be sufficient.

## How to reach the rules behind the puzzle

| inputs | result |
|---|---|
| Mutations of a valid file | Of 2,167, 1,398 failed the puzzle and 74 were valid: the puzzle is easy enough that a changed tip often solves it again. Python must therefore decide each case; "mutated means invalid" is false. |
| Mining a whole chain with one bad block | Not built. It cannot put a gap's work exactly on its bound. |
| Re-mining only the proof's headers, each at a chosen level | Chosen. Witnesses are opaque, so omitted blocks need not exist. 121 proofs, on both sides of each limit, take under a second. |

Two rules cannot be violated alone in a file. A child's exact work is implied by tag 0, and a height
above 2^40 implies a timestamp above 2^40.
