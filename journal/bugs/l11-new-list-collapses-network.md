# L11: publishing a list collapsed the network

Found by a model that tested the network under load and wrote none of it.

**Symptom.** At a third of the capacity, a new signed list took the share of syncs that verified within 5 s to 0%.

**Cause.** Each wallet downloaded it over TCP from three nodes at once, two of which had not admitted the call. Without monitors it also sent hellos to 8 peers for their versions.

**Fix.** A version comes from one source at a time, the entry first. The next is asked after a failure, or when an idle one is late. Under load, a wallet without monitors
takes the peers' versions from their relayed claims, and downloads after its sync. On an idle network it still asks two sources at once before its draw. Every peer that has named a higher version is still asked.

**Result.** With 24 peers on links of 120 packets a second, all syncs verified within 5 s. The peers' packets for each rose from 21 to 35.

**Test.** `new_list_is_downloaded_once_with_monitors_or_under_load`.

**Cost.** A silent first source delays the list by a retransmission timeout, or by 2 s if it is busy. Under load and without monitors, the first sync after a change still draws from the old list.
