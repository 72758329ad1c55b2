# K18: honest peers get marks of 10 minutes

Found by a model that compared the journal with the known issues, and wrote neither. This file covers the monitors' part.

| case | result |
|---|---|
| The monitor's own download takes 10 s | Reproduced on the virtual clock: the second such download gave 10 minutes. Fixed. |
| A second restart after a drain | Fixed as [L13](l13-drains-halve-capacity.md). |
| A second outage of 3 s without a drain, or a starved peer | Unchanged, and documented. |

**Cause.** An unserved claim counted as a repeat although its tip arrived later. Only the mark of a failed audit was shortened, and only if the monitor saw that very tip among its last k blocks.

**Fix.** Once all unserved tips of a mark have arrived, or the monitor has jumped past them, the key's history is restored and the mark ends in 10 s. If most peers are ahead, [nobody is marked](n55-monitor-attests-stale-tip.md).

**No fix exists for the last row.** A peer that is silent for seconds, twice, gives a monitor the same observations whether it is starved or takes turns with six accomplices, and it delays wallets alike.
Shorter marks for it are shorter marks for those, which then slow 2.6% of the syncs ([monitor-marks](../monitor-marks.md)).

**Test.** `slow_downloads_of_the_monitor_count_as_no_repeat`.
The last row's expected failure is `cases/run EXECUTABLE K18`.
