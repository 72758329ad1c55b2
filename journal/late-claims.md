# Lost tips, and the last seconds of a hostile delay

## Problem

With 13 honest and 7 hostile peers on 100 ms links, the target is no refusal but a real close race, p99 under 20 s, and later syncs under 1 s.
At c176e69 the simulator gave 3% `silent_higher_claim`, p99 23.5 s with slow connects, and later syncs of up to 2.7 s. Also, an honest node that made a
late claim, reorganized and restarted counted as failed, so its new claim could be overruled without a round.

## Lost tips

"Unknown tip" carries a new claim, so a hostile peer can repeat it for ever, and an honest one says it once per restart.

| option | result |
|---|---|
| Forgive it for a first claim, if it comes within 2.5 s | The old rule. It fails a node that loses a late tip, or takes 3 s to restart. |
| Forgive one lost tip per peer | Not built: one restart can lose two claimed tips of the same branch. |
| Forgive all tips claimed before the first loss, and judge when the round expires | Peers that lose tips in turn took 20.8 s. Two schedules reached the deadline: three expired rounds about forgiven tips kept the client from opening a fourth. |
| The same, judged when the answer arrives, and expired rounds do not count towards that limit | A model's review broke it twice. A relay can delay a claim from before the restart, and a healthy machine rightly lacks each tip of a replica that is catching up. |
| **A machine fails by losing the tip that it gave in place of a lost one. A claim loses its timeouts only if all its possible authors have failed.** | Built. It needs no order of arrival. |

The 15 s after which a failed peer loses its timeouts were link time. Oversized datagrams stretched them to 20.8 s. They are now run time, like the deadline
that they protect. Whether a peer has failed is still judged in link time.

## Time that counted against a timely peer

The same review confirmed six more faults, each with a failing test. The first five adopted a lighter fork.

| fault | fix |
|---|---|
| A pause of the process that ends within 100 ms after a timer is invisible, and the timer fired before the sockets were read. | A timeout takes effect 20 ms later, unless the request has been answered by then. |
| The link's rate was bytes per run time, but bytes also arrive during a pause. After one, a flood on a slow link stopped the clock too briefly. | Bytes per elapsed time. |
| Empty datagrams filled the link and stopped no clock. The simulator charged no headers either. | Each read counts 60 bytes more. The rate does not, or small packets could raise it. |
| A node that drops connects got no datagram after the third, and the closer flights below made one short outage enough: 7 of 60 schedules. | A flight every second until the timeout. |
| A window ran during the lookup of its name. One lost DNS query closed it before anything was sent. | It starts after the first lookup, or 6 s, because a peer controls its own name server. |
| The time of an earlier flood was refunded into a restarted timer. | A restart discards it. |

The random policy also named a peer to a relay whose signing key was unknown, so its claim arrived and could not be verified. The verifier now omits such peers.
In two more syncs it sent one relay request by both carriers, and only the second answer, which the client drops, had the honest claim. The table now sends a relay
request once. The real policy made neither mistake, but nothing trusted had prevented them.

## Delays

None of these touches trusted code. The figures are the slowest or the 99th percentile of `simulate denial`, with 30 to 100 phones.

| change | gain |
|---|---|
| Relay through a slow machine only if there is no other source, and widen the sample as soon as a late connect prolongs a window. Measured together. | Slow connects: 23.5 to 18.7 s. The relay request had taken the liar's open connection, so its round needed a second connect. |
| Connect to a slow claimant at once, and send its three datagrams without waiting for replies | Random timings of false claims: p99 20.3 to 18.3 s. |
| Remember a peer that was overdue and has another tip, or a stale one | Their later syncs: at most 2.25 to 1.12 s. |
| Ask slow peers for fresh support only if the others make no quorum | 20.2 s to under 20 s in one test. A relay waited 400 ms for the liar. |

The 3% were no fault of timing, which was the guess. Each was a real close race below a heavier claim that had stalled, and the refusal named the stall.
It now names the race.

## What stays above the targets

- Forgiving one lost tip has a price. In `scenarios/hostile-third.toml` one forger answers each round after 4.6 s, and replaces its tip in every second round. It now fails
  after four rounds instead of two, so p99 rose from 17.7 to 23.5 s, and the scenario misses its bound of 20 s. Asking a replacement for everything in its first round is untried.
- A real close race with a rival that answers each round after 4 s is reported after up to 31 s, because it takes five rounds.
- Peers that plan their turns can do better than random ones: 24 s for two with slow connects, 31 s for three, and 39 s for seven that each make one late claim.
  [trusted-core](trusted-core.md) shows why fresh support and whole timeouts rule out a bound of 20 s.
- Fresh support could be asked as "is this your tip?", so that the answer carries no new claim. That ends the turns, and gives the adversary only a result that it could
  have had by not stalling. But a relayed claim is signed once for a whole batch of phones, and the phone would knowingly not hear of a heavier honest tip. Not built.
