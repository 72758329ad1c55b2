# O6: a wallet never got the new list, or lost a call

Found by a model that tested the operator's tools and wrote none of them.

| case | cause | fix | test |
|---|---|---|---|
| `retired_majority_uses_whole_timeout` | A sync ended early for a new list only with at most 4 answers, although it had drawn 24 peers and needed 13. | The answers are compared with the drawn peers. | `six_live_peers_of_twenty_four_leave_time_for_the_newer_list` |
| `list_rollback_never_arrives` | With a `minimum_list_version` and answering peers, the shipped peers were taken to have no newer list. | Every refusal asks them. | `shipped_peers_deliver_a_rollback_that_the_listed_peers_lack` |
| `large_list_never_arrives` | Two downloads shared a slow link and timed out, which excluded their sources for a day. | If most peers name the list and a download has failed, one source that accepts a connection gets 8 s of idle link time. | `slow_downloads_do_not_exclude_the_sources_of_a_list_that_most_peers_name` |

A delivered list that is unusable still excludes its source: `peers_that_all_deliver_an_unusable_list_are_each_asked_once`, which also passed before.

The fixer's test `sync_that_a_staller_leaves_undecided_stores_the_list_without_it` found one more. With a timeout of 3 s, a staller that was asked
first for the list used up the call. With under 4 s left, several sources are now asked at once. A call with no time left no longer restarts
for its new list, which would replace `stalled_peers` with an empty report.

**Failed attempt.** That longer timeout was at first not remembered, and needed no connection. Another model that tested the nodes found that every sync
then took 16 s where TCP is blocked: `list_that_cannot_be_downloaded_delays_only_the_first_syncs`.

**Retry.** A link that failed with every source then excluded them all for a day. Now, if most peers name the list and no download has failed for 15 minutes, the source
with the oldest failure is asked again. Tests: `list_arrives_an_hour_after_the_link_on_which_every_download_failed_has_recovered`,
`excluded_sources_are_retried_one_at_a_time_and_only_if_most_peers_name_the_list`.

**Cost.** A refusal of a wallet with a stored list takes up to 2 s longer if shipped peers are gone, and can download up to 8 lists.
Peers that are a majority of a draw can delay a verified sync by that timeout with a false version, once a day each, and then once in 15 minutes.
Where TCP is blocked and a newer list exists, one sync in 15 minutes takes 2 s longer. A call with 6 of 24 peers left still takes 37 s.
