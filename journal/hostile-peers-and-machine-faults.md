# Hostile peers and faults of one machine

## Problem

No scenario could make a peer lie to a node, step a clock, block a log or damage a disk, so the node's readiness rules
were tested only one node at a time, in one process.

## Choices

| question | options | chosen |
|---|---|---|
| Where do hostile peers run? | a mode of `hostile-node`; tasks of the scenario's process | Tasks. An event changes their behaviour without a control channel, and the node tests play the same scripts. |
| How do they reach a node? | only inbound; also as seeds | Both. Readiness and the clock ignore inbound peers, so inbound liars test neither. They are honest until an event, so they hold real outbound slots by then. |
| Who sees a reported cause? | the log; `/v1/status` every 100 ms | Both. A blocked log cannot carry its own report, and a short repair can fall between two polls. |
| How is a log blocked? | wait until the node fills the pipe; fill it with zero bytes | Fill it. At two blocks a second, 64 KiB of log lines take about a minute. |
| What is a stale tip? | blocks behind the heaviest node; time behind the median node | Time behind the median. The heaviest node may be the one with the wrong clock. |

A devnet's segments are hard links to one file, so a node that will be damaged gets its own copy before it starts.

## What the scenarios found

1. **Three wrong clocks outvoted their correction.** Nodes 3, 4 and 5 of 20 stepped two days ahead. Node 3 has 4 and 5
   among its five seeds, and with its own vote it tied. It cleared `clock_skew` after 1.8 s, stayed ready and mined 279
   future blocks, and 3,588 of 14,841 syncs were refused. A majority of the seeds now decides. After that change no
   sync with the whole list was refused, also with three of a healthy node's five seeds wrong and that node restarted.
2. **Stallers slow a repair.** With three peers that claim work and answer nothing, nodes that started without a
   segment were ready after 24.7 s, against 1.8 s beside peers that serve. A repair drew any connection. It now asks
   outbound peers first and each key once, which took 17.0 s in one run: a hostile seed still costs one 10 s timeout.
3. **Hostile seeds delay a restart** by the grace periods of the readiness rule: 3 s for dials that hang or are
   refused, and 5 s for a claim that is never served. Without them it takes 0.06 s.

Wrong guess: the first check required every kind of damage to be reported before a restarted node is ready. A flipped
bit failed it: the node was ready after 0.03 s and found the bit after 3.5 s. Only a read of all 776 MiB can find it, and
waiting for that would add 7 s to every restart. The order is now required for lost and truncated segments, and the
10 s deadline for all three kinds.

Under a running node, the injected bit flip changes the file's modification time, which the node checks every second.
A flip that leaves that time alone waits for the scrub, up to 200 s at 4 million blocks, and would miss the deadline.

Three of these scenarios at once, at a load average of 40, kept every promise, but the p99 of a sync rose to 16 s. That
was the 0.2.0 client; run one after another, its p99 was 0.24 to 0.80 s.
