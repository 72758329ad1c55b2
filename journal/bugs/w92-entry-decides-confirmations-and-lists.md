# W92 to W94: a listed entry changed a payment's status, withheld a list, or delayed every sync

Found by a model that tested the wallet and wrote none of it. W92 and W93 came with the rules for [listed entries](../polls.md), and were never released.

| id | symptom | cause | fix |
|---|---|---|---|
| W92 | A payment that only the entry had was `pending`, although all 8 peers denied it. | The search asked the entry about its pool. | It is asked only for proofs. |
| W93 | An entry that rejected TCP with `admin-prohibited`, or SOCKS reply 1, kept a wallet on its old list, and made `not_found` `unknown`. | Those count as failures of the device. They discarded all denials and the entry's failure, so its minute never began. | A failure at a listed entry leaves no peer unasked, and any failure starts the minute. |
| W94 | A day after an entry's first false list version, every sync took 2 s. | Its failure expired, and was never renewed. | It is renewed with a time of a minute ago, so that the entry does not become the only source again. |

**Tests.** `pool_of_a_listed_entry_makes_no_payment_pending`, `local_failure_at_a_listed_entry_delays_a_new_list_by_only_a_minute`, `local_failure_at_a_listed_entry_discards_no_denial`, `false_version_of_a_listed_entry_delays_one_sync_a_day`.

**Cost.** A real failure of the device starts the entry's minute too.
