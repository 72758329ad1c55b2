# An overload on three cores

## Problem

Admission has a controller, and the prototype's changed from 100% to 52% and back with three small edits. So each edit needs a run.
The existing measurements took 8 cores and minutes, sent every packet from one address, and were not part of the project.

A sync costs the generator about 2 ms, and the nodes 0.3 ms. Two cores of wallets thus cannot overload one core of nodes even once.
For five times the capacity, the nodes must be about 20 times slower, and still handle a block or a relay as fast as they do.

## Options

| option | verdict |
|---|---|
| A CPU quota for the nodes | It changes the machine's control groups, and stops a node for most of each period. Not built. |
| Busy threads beside the nodes | Each node would get 0.25% of a core, so a job of 1 ms takes 400 ms and no load has a p99 under 1 s. Not built. |
| A packet limit in front of the nodes | Exact, but no node can observe it. It is the variant `link`. |
| A tunnel on the nodes' core that precedes them, and spends 120 µs on each packet of a phone | Chosen. Separate machines behaved so: their tunnel left a node a seventh of its core. |

Packets between nodes get no additional cost. At a real rate a relay's batches need less than one packet for each sync,
and at 20 syncs a second for each node they need up to 16. Charging them would make the small network prefer the opposite design.

Policy routing sends all of 10.0.0.0/8 through the tunnel, which returns each packet unchanged. So nodes and phones keep their addresses.
The generator of 0.4.0 has only one. The tunnel gives each of its sessions and connections another, and updates the checksums.

## What it shows

0.4.0 with `--quick`, one run each:

| case | result |
|---|---|
| `capacity` | 245 calls/s, with 86% of the core in the tunnel and 13% in the nodes; 193 beside compilers |
| `overload` at 950/s | no goodput while phones arrive; 0.9% verified |
| `faults` at 95/s | no recovery within 15 s |

At full size and 4,000/s, 1.7% verified within 30 s. So the small network collapses as the large one does.

## Mistakes

- The tunnel first had the default queueing discipline. It reported no drop in a collapse, because that queue took them. It now has none.
- The generator lagged by 2.2 s while it used a fifth of its cores. Compilers at idle priority ran in other sessions, and Linux's autogroups
  give each session an equal share, whatever its priorities. So the benchmark prints the lag and each part's CPU time.

## Limits

- A hello and its reply cost two packets of about 25. At ten times the capacity they alone take 80% of the core, in any design.
- All nodes share one core, so a Zipf distribution does not lower the capacity.
- Hostile nodes have no delay, and cost the nodes' core nothing.
