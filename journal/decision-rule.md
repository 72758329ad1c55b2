# The rule of 0.3, and its scheduler

## Problem

Version 0.2.0 set silent peers aside once 8 had completed. A slow, restarted, overloaded or damaged honest peer was therefore
dropped after its heavier claim had arrived, and a lighter fork won: in 38 of 40 syncs with one stall of 3.6 s, and in 155 of 200
when honest nodes gave claims but no data. The steps that decided also sent requests and eliminated peers, so the rule could
not be read apart from its timing.

## Structure

`decide` is a pure function from evidence to "adopt", "refuse" or needs. Time reaches it as two labels that the scheduler sets:
a peer's `Hearing` and a claim's `Service`.

- **Samples in a pure function.** Deriving them from a keyed hash of the tip and the range needs no state. But the bound requires
  every revealed sample to be answered, and hostile rivals could then reveal and abandon ranges until one is lucky. So `decide`
  only asks for a draw, and the evidence keeps each point until it is answered.
- **All claims stand.** The first plan let a peer's heavier claim replace its earlier one. A claim that comes after the window is
  stalled from the start, so an honest peer that mined a block during a long sync would have lost its timely claim.
- **Size.** The aim was 900 lines for the verifier and 1,300 for the scheduler. With comments they have about 2,000 and 2,600. Only the
  verifier and three duties of the scheduler are trusted, but the review below found most of its holes in those three duties.

## Holes in the design, and departures from it

| design | problem | what is built |
|---|---|---|
| An audit is remembered as "this tip has at least R real work". | An audit shows work only after its fork point. A hostile leader and a hostile rival can agree on a fork point behind unmined blocks, and the next sync would skip the audit against an honest rival. | The memory includes the fork point, and the rival must open it. A repeated sync costs 9 KB. |
| Confirmations are limited by the work that verified headers show. | A payment's path ended at the stable tip. 33 forged blocks with a false history root could place a payment at any depth, and borrow all honest headers after it. | The count starts at the first proof header that commits to the payment. |
| Only heavier claims can be unserved. | Against a leader with inflated work, the honest claim is the lighter one. If it dies before the fork is located, nothing is audited. | A rival that cannot be compared needs the same supporters. |
| A claimant's allowance of headers expires into overruling. | A valid chain whose miner ground its levels has a proof above any allowance, so a timely honest peer was overruled. | No allowance overrules. A tip gets 33 headers per peer before it passes its screen, and the budget gives a refusal. |
| Nobody waits for a remembered peer, and its claim counts as late. | A recovered honest peer's claim was overruled at once, so it could never answer properly again. With one honest peer and 14 on a lighter fork, 152 syncs in a row adopted the fork. | It is awaited for two round trips, and has four for its first round. Then it has the usual timeouts. |
| Claims carry fork hints. | 20-byte hints at two per doubling are 700 bytes in each of 8 claims, in every sync. Short ones cannot be trusted. | The leader's lead tells where to look: a fork that is no close race is 1 to 5 leads deep. One round of 17 prefixes there suffices, and the 50,000-block fork takes 4 round trips, 0.44 s, instead of 8. |

## Options for time

- **A total allowance per peer**, of 8 or 10 s, bounds a peer that answers just in time. It also overrules an honest peer that needs 2.4 s
  for each of four rounds, which the design forbids. Instead a slow claimant gets everything that can expose it in each round, and the sync
  refuses at 19.5 s. The price is a rare refusal when seven peers all answer at 4.9 s.
- **Slow leaders** first took five or six rounds: prefixes, a refinement, the fork block, the screen, the proof, the audit. At 4 s each, an honest
  one was refused. Putting the proof behind the screen in one batch, and adding a quarter of spare samples, left three or four.
- **Waves.** Asking 1, 2 and then 4 more claimants of a silent tip made seven stallers cost 7.1 s. Small rounds now go to six at once.
- **Future-dated tips.** For a while a tip counted as stalled if it was two hours ahead and all its claimants were unready, so that
  nodes with a wrong clock could not cause refusals. The phone's clock then selected a tip. It was removed, since such nodes no longer mine.

## Prefetching

Fetching the heaviest tip's update before its screen is what makes the guided search possible. It cost two things with 7 hostile peers of
20: a liar with ground superblocks got the score's veto (10 of 4,032 syncs), and a long cheap proof left too little of the budget (4).
Dropping the prefetch would cost three round trips in every dispute. Now it needs a third of the claims, a proof of unusual length waits for
the screen, and a prefetched proof has no veto until its tip has answered a sample.

## Floods and the link clock

1. Only requested bytes stopped the clock. One peer's flood then filled a 2 Mbit/s link until the honest window closed: a lighter tip.
2. All bytes stopped it. A flood at a tenth of a 20 Mbit/s link then stopped it for good: a free veto.
3. Estimating the link's rate from bursts was rejected on paper, because a token bucket shows a fast burst on a slow link.
4. A prompt reply refunded its round trip. A small datagram passes a TCP stream that fills a slow link, so this refunded the time in which the
   honest response was arriving: lighter tips in 26 of 60 cases.
5. Now only the time of useless bytes is refunded, and only on a link that has shown 400 kbit/s.

[security-holes.md](security-holes.md) lists the other counterexamples.

## The simulated million

| run | result |
|---|---|
| after the review's fixes | One wrong tip: a cancelled round was repeated only to a dead replica. Each round now starts at the machine that last answered. |
| with the stricter pacing | No violation, but 446 needless refusals instead of 88. |
| with earlier probes | Two reports against promise 2. In both, the path had flipped a bit of a reply's tag, and the judge counted that claim as arrived. It now counts such a reply as lost; a second model checked that change. |
| final | No violation, and 198 needless refusals. |
