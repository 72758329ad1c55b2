# N23: relayed transactions starved the download of blocks

Found by a model that tested the node and wrote none of it.

**Symptom.** With 0.5 Mbit/s of full blocks, a node behind 2 or 5 Mbit/s fell 53 to 72 blocks behind in 300 s, and was unready for 85% to 92% of the time.

**Cause.** Each connection requested every announced transaction that was not in the pool yet, so 14 connections copied it up to 14 times. The blocks queued behind those.

**Fix.** One peer at a time is asked for a transaction. Another is asked after 1 s of silence, or after 5 s, and a repeated request has four times as long. An outbound peer waits at most 1 s for an inbound one.
While outbound peers are delivering more than the next block, a request for transactions waits for up to 30 s.

**Failed attempt.** At first all peers stopped waiting after the same 5 s. Another model measured 13 copies at 600 kbit/s. Test: `waiting_peers_take_over_a_slow_request_one_at_a_time`.
One takeover at a time still gave 8 copies. With the longer times for a repeated request, two runs gave 1.8 and 2.8.

A response that waited behind blocks still looked like a withheld one. A peer now also waits for 16 of its own response times, which are long if the node's link is the cause.

**Result.** At 5 Mbit/s the node was ready throughout 120 s. At 2 Mbit/s each transaction arrives 1.0 to 1.1 times for the pool, and once in its block (`slow_link_repeats_transactions`).
With [the repeated blocks](n7-repeated-downloads.md#beside-transactions), the node received 3.2 times the bytes of its blocks, and was unready for 3% of one run. Three runs before had 3.4 to 3.7 times, and 21% to 43%. At 1.2 Mbit/s it is unready for 57%.

**Still open.** While the other peers answer at once, a delayed response has the same inputs as a withheld one. That is a limit: `delayed_transaction_is_requested_once_from_each_of_two_peers`.

**Tests.** `transaction_is_requested_once_if_all_peers_answer_slowly`, `transaction_that_many_peers_offer_is_not_requested_from_each`, `peer_that_withholds_a_transaction_loses_its_request_to_another`. Only the runs above cover the wait for downloads and the longer times.

**Cost.** A hostile peer that offers a transaction first delays it on that node by 1 s, or by 5 s if it is outbound or all other offers are inbound. The delay is at least 16 response times of the honest peers. Several such peers can take turns for 30 s.
