# The wallet's state: no lock, no files in its logic, and stored notices

**Problem.** Apple documents that iOS ends an app that is suspended while it holds a file lock, and 0.4.0 held one across two flushes. That was found by reading, and not reproduced on a phone.
A browser has no file at all. And `refused_call_hides_reorg` showed that a refused call stores a new chain, whose reorg the next process cannot see.

## The lock

| option | result |
|---|---|
| A background-task assertion in Swift | It covers only that wrapper and lasts a limited time, and the protocol that takes a lock from a suspended holder stays. |
| Numbered files, committed by `link` | It needs hard links, and the state's path is no longer one file. |
| SQLite | It holds the same kind of lock. |
| **Compare-and-swap by deleting the other writers' temporary files** | Built. |

Since [W11](bugs/w11-state-lock.md), safety already rested on that deletion, and the lock only made conflicts rare. Without it, the order matters:
a writer flushes first, and only then deletes, compares and renames, so it aborts others only when it is about to win. A writer whose file is gone must delete nothing, or two losers abort each other for ever.

Sends of 250 bytes by the command line, in ms, with one node on loopback and 4 cores of a busy virtual machine. The versions alternated three times; 0.4.0 is a release build, and the new one a `dev` build with `--first-attempt`.

| | 0.4.0 | without a lock |
|---|---|---|
| alone, median of 20 | 9.0, 7.9, 6.9 | 10.5, 9.0, 9.0 |
| 8 processes on one state, median of 160 | 52, 46, 37 | 114, 89, 39 |
| the same, slowest | 216, 234, 134 | 371, 353, 134 |

No send was lost. Heavy contention costs up to twice the time, because each loser has flushed for nothing. A phone has two processes, and a suspended one now costs nothing instead of 2 to 4 s.

`StateTracker` in `client-core` has the logic, and takes and returns bytes. It does not call the `Storage` trait itself, because IndexedDB is asynchronous.

## Notices

| option | result |
|---|---|
| A refused call stores no chain | It misses a cancellation or a suspension during the write, and gives up a verified floor. |
| Store the proof of the last reported tip | Exact, but a binding cannot give back a proof with a discarded result, so that needs a second mechanism. |
| **Record the reorg wherever the stored chain is replaced, and erase it as a call's last step** | Built. Stable sends and `state_recovery` work in the same way. |

That also closed two cases that nobody had reported: an open app missed the reorg of a tip that only its extension had shown, and the tip of the slower of two processes was shown but never stored.

Erasing is a second write. A tip that only extends the reported one is therefore stored as reported, so a plain sync still writes once. A cancellation or suspension within that write makes the next `previous_tip` a descendant of the last shown tip.
A reorg can be reported needlessly, if the chain returns before a result has it. A crash between the last write and the app's use of the result still loses it; only an acknowledgement by the app could prevent that.
The next call or the drop of the client has since become [that acknowledgement](bugs/w66-notices-lost-by-kill-or-eviction.md).
