# The window rule

**Problem.** Silence permits an adoption, so each other cause of silence had a detector: routes, firewall, proxy, a model of the uplink, the first answer,
floods and a link check. The link check covered only a window's last second. An outage from 0.5 to 3.2 s let a lighter fork win against an honest peer 1.2 s away (T43),
and one from 2 to 17 s named that peer as stalled (L7).

**Decision.** The verifier stamps each transmission. An answer of a listed peer confirms the attempts before its stamp. A window counts from the first such answer,
needs one from its last round trip, and restarts after a gap. The dispatcher only sends the control requests that are due, so the random policy can omit them.

| simulated, 100 ms links | before | after |
|---|---|---|
| control requests of a healthy sync | 0 | 0 |
| control datagrams beside a dead peer | 1 | 4, and no connect |
| time with one or two dead peers | under 4.4 s | under 4.4 s |
| time with seven dead peers | over 5 s | under 5 s |
| the outage from 0.5 to 3.2 s | lighter fork | honest tip, as for 168 other outages |

## Options

- **Subtract an outage instead of restarting.** Rejected on paper: a peer that needs over 1.5 s can lose every reply to the outage, and the rest of its window is too short for another.
- **Controls on both carriers.** Not built. A carrier that never answers must count as unusable, so a TCP control adds only a handshake, which costs a node three syncs.
  A request with both carriers takes its controls by datagram, and by connection after an outage of those. One without UDP takes them only by connection.
- **The same rule for every round.** A sync whose data was dropped made 18 connects instead of at most 5. A round whose stall permits no adoption now has one control, at its end.
- **The same rule under load.** It makes the model of many phones collapse:

| controls while nodes report a load | power loss, syncs/s | burst, verified | overload, verified |
|---|---|---|---|
| the link check | 6,050 | 82% | 84% |
| every 1.25 s | 4,660 | 27% | 31% |
| that, and attempts end without their last answer | 4,710 | 25% | 48% |
| at both ends | 3,900 | 58% | 33% |
| only at the end | 5,990 | 77% | 78% |

The first version kept the last row while any node reported a load, so one hostile peer could reopen T43 and L7. [One rule](#one-rule-under-load) has replaced it.

On real processes, the quick overload at five times the capacity verified 100%, 96% and 69% before, and 82%, 100% and 100% after. The quick faults verified 39% and 44% before, and 51% and 54% after.

## One rule under load

The verifier has no input for a load. A report changes only the dispatcher's schedule, which can delay a timeout but never cause one:

- The checks of the [pause](scheduler.md#the-full-attempts) are the control requests. Before, a sync sent both.
- All windows of a sync share their first check and their last. Each check leaves as late as the gap allows, so a window needs three instead of four.
- They go to one machine until it fails. A stalled round gets its control only if it blocks another tip.

The model of 20 nodes without monitors pays for that. These are means of 4 to 6 seeds, whose noise is about 100 syncs/s.

| power loss at 10,000 syncs/s | verified/s | claim requests served per sync |
|---|---|---|
| the weak rule | 5,960 | about 3 |
| the weak rule, with its checks as its controls | 6,380 | 1.8 |
| one rule, with separate checks (3 seeds) | 5,010 | |
| checks as controls, each to another machine | 5,010 | |
| to one machine | 5,160 | 4.8 |
| shared and late | 5,200 | |
| **and a queue before the connect only adds its excess** | **5,550** | 4.0 |
| also claims served as admitted work | 5,700 | |
| also no second relay before a full attempt | 5,630, but a burst collapses | |
| also a wait of 3 s before that relay | 4,950 | 4.3 |

A span of 3.4 s needs three answers, and each costs about 350 syncs/s. Sparser controls during the 13 s of an overloaded machine gained nothing.
The test's floor of 6,000 holds for its seed, with 6,060, only by chance: it is the one of 14 final variants that passed, and their means were equal.
A burst of 100,000/s verifies about 77% instead of 91%, although its test's seed verifies all. Sending the three datagrams of an attempt without the allowance for spread gave 93% there, but 5,600 to 5,980 for that seed of the power loss.
The larger loss in this model is not the controls'. A node that returns from its outage gets ten packets from each sync that draws it, and never answers again.

The review of the pause found two more defects. The wait for an overloaded machine counted from the pause's start, so hostile peers that went silent could use it up.
And checks went to all peers in turn, with the nearest one's round trip as their limit, so distant peers kept a sync paused until its deadline.

## Wrong guesses

- The expiry time moved with each repeated datagram once the attempt was complete. On a link with 1 s of delay, no control was ever late enough.
- Controls are claims, so asking the first peers gave hostile ones more false claims and exhausted the header budget. The claimants of the most common tip are now asked first.
- A denied datagram reset the series of controls, so a connect from before a firewall's block was never replaced.
- The floor replaced the windows while no *peer* had answered directly. That is the normal state with a listed entry, so an outage after its relay let compromised monitors
  adopt a fork at 4.65 s. It now applies only while no node has answered by UDP or TCP, and after a full attempt.
- A connect resolved its IP address again. Without a route, the query for a NAT64 prefix then counted as a pending connect, and a fork won.
- A failed lookup was repeated only for an action. After its route had returned, the floor could replace the window of a listed IP address.
- A late claim without timeouts was dropped after one hedge delay, although its rounds start with a connect. An honest one now gets two.

## What stays

- The link clock, because the scheduler runs on it. The read passes, because a control by datagram says nothing about an unread connection.
- The proxy's errors and its probe: open connections answer controls while no new one can be opened.
- The check of routes and of the local address: a control over IPv4 or on a new connection says nothing about a pending connect over IPv6 or from the old address.
  Deleting both was tried, and reopened wrong tips. Controls for each address family cannot replace them, because the only IPv6 peer may be dead.
- An address class that is denied from the start counts as dead. Otherwise a list with IPv6 addresses would stop each phone that lacks IPv6.
  A single denied machine's first packet follows the hello, so the denial may be new: counting it let a fork win in 8 of 53 blocks of 1 to 3 s. Never counting it made a permanent rule cause refusals.
  Commits 39f882a9 and 7eadcd9c started its window after 4 s of denied datagrams. A denial of the only honest peer for 7.5 s then let a fork win without monitors, so they were reverted: the refusal is the lesser bug.
- The diagnosis and the probe for portals, which only explain a refusal.

## The overloaded honest peer

Controls cannot help if idle hostile peers answer them. A window has about six datagrams and a few SYNs, and if all are lost the inputs are those of a dead peer.
The code had two further paths, which are closed. The 13 s of an overloaded machine counted from the sync's first answer, so peers that made the client hold back its attempt could use them up.
And a machine that had answered a hello, but completed no connect, got only 4 s. Neither is shown to have caused the four wrong tips on real processes.
