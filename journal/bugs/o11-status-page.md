# O11: the status page misled its reader

Found by a model that tested the operator's tools and wrote none of them.

It has no case.

| symptom | cause | fix | test |
|---|---|---|---|
| "Healthy" and "pool 0% full" while posts got 503 | Posts have their own part of the pool, and refusals were not counted. | The page shows the fuller part, and warns of refusals. | `a_refused_post_is_reported_with_the_full_pool` |
| "Healthy" with little CPU time | Only dropped requests showed overload. | It warns once the server's timer was 2 s late in all within a minute. | `the_status_page_reports_a_node_that_gets_little_cpu_time` |
| "Past problems: None" after `no_peers` | Stages of catching up were not kept. | All but `connecting` are. | `a_peer_has_one_row_with_its_state` |
| 10,248 clients where 358 were answered | A request counted on arrival. | It counts when it is answered. | `a_client_whose_request_is_dropped_is_not_counted` |
| No clients by TCP behind one address | Any datagram hid that address's connections for a minute. | A connection that starts a sync always counts. | `syncs_by_tcp_are_counted_beside_one_by_udp_from_the_same_address` |
| 5 peers where `peer_count` is 10 | The API counts connections. | The page gives both numbers. The released field is unchanged. | `a_peer_has_one_row_with_its_state` |
| Stale block pages | Only the overview refreshed. | Every page does. | `a_block_page_follows_the_tip_and_a_reorg` |

A header of 34,000 bytes was accepted too, because the buffer's limit is approximate. The header now has an exact one: `request_headers_are_limited_to_32_kib`.

**Cost.** Three more metrics. A sync that is answered by UDP and also falls back to TCP counts twice.
