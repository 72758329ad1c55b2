# O44, O45, O46: the manual's steps failed, a check was slow, and a page hid dead entries

Found by a model that tested the operator's tools and wrote none of them.

| symptom | cause | fix | test |
|---|---|---|---|
| The first release lacked `peers.toml`, the steps for a lost key listed replaced machines again, and a second backup failed. | The test ran the steps in another order, with commands of its own between them. | The manual has those commands, and the test runs them in its order. | `each_procedure_of_the_manual_works_as_written_in_order_and_again` |
| `peer-list check` took up to a minute with a dead machine. | Three requests to it each waited for the timeout, before the sync that finds it dead. | The search for the list ends 3 s after the last answer, and only a machine that has answered is asked for its details. One run with a silent machine took 18 s instead of 60 s. | `search_for_the_list_does_not_wait_for_a_silent_machine` |
| Status pages said "Healthy" while every entry was down. | No node connected to an entry. | While its page is viewed, a node tries up to 8 addresses of each transport every 5 s. | `a_page_warns_of_each_transport_whose_entries_are_all_down` |
| That search missed the newer list of a machine that lost packets for 3.3 s, and the check passed the outdated one. A model that tested the fix found this. | Nothing used the versions that the later probes showed. | A higher one starts a search that awaits every machine, and a check of its result. | `check_takes_the_newer_list_of_a_machine_that_answered_too_late_for_the_search` |
| `trusted_proxies = ["127.0.0.1"]` and an id with a trailing space were refused. | The flags had only their types' formats. | They accept both. | `trusted_proxy_is_a_network_or_one_address`, `pasted_ids_can_have_surrounding_whitespace` |
| A selected hash became the next tip's. | A refresh changed the text in place. | Another hash is another element. | `a_selected_tip_hash_does_not_become_the_next_one` |
| "Wallets that asked" counted one tab as 77, and a mined send without a confirmation had the text of a queued one. | The texts named something other than the values. | The first now says "Calls of wallets", and the second names both cases. | |
| After a rotation, the manual's later commands signed with the retired key, and a second rotation found `next.key`. A repeated first start replaced the network file and its publisher. | The test edited those commands, and ran them once. | The rotation renames the new key, and the start stops at its first error. The test runs the page twice in its order, with a downgrade. | `each_procedure_of_the_manual_works_as_written_in_order_and_again` |
| The check called an idle entry's name `dead`, and failed. | A name without an address was a dead machine in every role. | For an entry it is `idle`. | `a_name_without_an_address_is_idle_for_an_entry_and_dead_for_a_peer` |
| A peer's page called a staller a delay, while every sync refused. | The staller ignored UDP, the page's only source of claims. | While the page is viewed, the node asks up to 32 such peers by TCP. | `a_staller_that_ignores_udp_is_not_described_as_a_delay` |
| A page's first view was "Healthy" with all entries down. | It showed the last result of any age, or none. | It waits 1 s for a result of the last 15 s, or says that it has none. | `the_first_view_is_not_healthy_while_the_only_entry_is_dead_or_hung` |
| Pages were "Healthy" while browsers rejected the entry's certificate, or the entry relayed nothing. | The probe accepted any certificate, as native wallets do, and any answer. | It checks the dates and the name, and asks for 8 peers' claims. | `a_status_page_reports_what_keeps_only_browsers_from_an_entry` |

**Cost.** The warning also appears for entries that are idle on purpose. A misspelled entry's name is `idle` too. A viewed page counts as a wallet at the machines that it asks for claims.

**Limits.** A page does not see an untrusted issuer, or a fault on a path that differs from its node's.
