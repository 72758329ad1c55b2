# The WebSocket is the last carrier of one search

## The problem

A second search for entries ran beside the first, and ended as soon as any machine answered in any way. Each kind of query then had its own exception for its result.
A table of tests (`entry_faults.rs`) runs five calls over five paths, with one of two entry machines faulty, in virtual time at a round trip of 100 ms. Before the change:

| call | failure |
|---|---|
| send, confirm | None succeeded if UDP passed and TCP reached only the entry (W75). |
| send | A hung entry beside a ready one cost 6 to 7 s, and a stopping one 3.3 s. |
| follow | A dead, hung or lagging entry cost 3 to 6 s on each path, because a poll asked one machine, and the next only an interval or 2 s later. |
| follow | The loss of all entries was reported after 21 to 61 s, and their return up to 33 s late (O47). |
| sync, list | None, but for a list that replaces the monitors (W73). |

## The rules

- **`EntrySearch` owns the hellos by WebSocket.** It alone says whether a call is admitted, offline or out of machines. The hellos keep their own schedule: the hedges by UDP have used up the call's tokens by then.
- **Each query machine falls back by itself.** If no connection of its handler has had a reply for 0.9 s, it greets the WebSocket entries, and the handler starts again with them (`replace_peers`). A sync that has reached only those
  uses the same call, which replaced the exceptions in the selection of peers, the offer and the triggers of a list. The call's later queries inherit the entries.
- **An entry may be 1.2 s late once another has done its part.** A send still goes to up to three, because one can drop it.
- **A poll is hedged** after 1 s, over up to three machines: entries, a peer, and after a miss a WebSocket. The sync that it starts asks only one of the entries that have missed a poll before the peers.
- **A follower that reaches only WebSockets** reports their silence after 4.5 s, or twice its last sync's duration. For any other follower silence may be an overload, and it waits as before.

| option | result |
|---|---|
| An entry's replies count as control requests | Not built: it gave a lighter tip before ([T84](bugs/t84-entry-answers-closed-windows.md)). They still stand in only for timeouts that permit no adoption. |
| Add the entries to a send's peers, instead of replacing them | Not built. Their receipts would count towards the majority of the peers. |
| Schedule every retry on the driver's time | Not built. The scheduler shares its times with the verifier's timers, and a busy link must still delay repeats. In a browser no peer can time out, so there the clock accepts timers that are 1 s late. |
| Leave out an entry that has missed its hello | Not built. A near hostile entry would then be the only one that gets a send. |
| Drawing the entries' order after that of the peers | It showed that the four seeds of the test of hostile entries all put the honest entry first. A staller that comes first takes 6.2 s, not the test's 5 s, before and after this change. A test now covers both orders. |

**Costs.** A follower whose polls take over 1 s polls a second machine. Behind a filtering proxy or a portal, a list with a WebSocket entry delays `captive_portal` from 0.5 to 5 s.
A send or a confirmation whose peers all take over 0.9 s for a connection, or 2.1 s under load, can go to the WebSocket entries.
