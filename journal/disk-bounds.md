# Staged forks, a full disk and a lost tip

## Staged forks

Every connection stages its own heavier fork. 24 inbound connections offered an empty node distinct chains of 380,000 empty blocks, 77 MB each.
The peak size of its directory, one run each:

| change | peak |
|---|---|
| none | 1,791 MB |
| headers count toward the 256 MiB below `minimum_work` (needs that setting) | 195 MB |
| inbound peers share one branch plus 32 MiB | 154 MB |
| both | 127 MB |

With 379,000 stored blocks the second change gave 154 MB instead of 1,759 MB. The heaviest fork had then not won after 60 s, against 47 s.

A lock would let a stalling peer hold the space, so the slowest download is cancelled instead. Outbound peers do not compete: a fast hostile
seed could cancel an honest reorg again and again.

Counting every header made a catch-up of 4 million blocks validate most of them twice: 26.3 to 27.1 s against 13.0 to 14.2 s for 0.3.0, in three
alternating runs on a loaded machine. Without an outbound peer's heavier empty blocks it takes 11.3 to 14.6 s against 11.4 to 13.5 s.

## A repair on a nearly full disk

A repair wrote a second copy of its segment, and its failure stopped the node at every start. Now repairs, merges and index updates reserve
their size first, and a full disk fails only their own file. The node stays unready until space is free.

Two ways to repair without space were rejected. Removing the damaged file first discards blocks that may exist nowhere else. Patching it
in place writes through hard links, and under readers' mappings.

## A lost tip

The fork choice read the tip's work from its segment. If that was lost and the network had orphaned the tip, neither a repair nor a reorg could
succeed. Removing the unreadable blocks would let a peer with a lighter chain replace acknowledged ones. The log now has the tip's work, after the
end of the frame that 0.3.0 reads, so the format version is unchanged: 0.3.0 opened and served such a directory.
