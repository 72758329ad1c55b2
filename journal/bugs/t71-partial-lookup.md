# T71: a failed AAAA query hid the honest machine

Found by a model that tested the wallet and wrote none of it. A regression of 0.5.0, which had deleted the detector of [T28](t28-partial-lookup-failure.md). Also listed as K3.

**Symptom.** The honest peer's name had a dead IPv4 machine and a working IPv6 one, and its AAAA query got SERVFAIL. Without monitors, syncs adopted the fork of the other seven peers.
Case: `failed_aaaa_lookup_gives_lighter_fork`.

**Cause.** `getaddrinfo` for both families reports success if either query succeeds. The wallet took that answer for the whole peer, so a local failure counted as the peer's silence.

**Fix.** If an answer lacks a family for which the device has a default route, the wallet's resolver queries that family alone. Any result but addresses or "no such record" makes the
lookup *partial*. The known machines are asked, and the listed name stays an unresolved machine, for which the existing rule holds: it never times out, its lookup is repeated, and
the sync refuses with `unresolved_name` unless monitors attest it.

| option | why not |
|---|---|
| Fail the whole lookup | A network that fails every AAAA query would lose all named peers, also with monitors. |
| Let an answer of the known machine end the wait, as 0.4.0 did | A lagging IPv4 machine then answers for the hidden one. |
| Never let a name with one family time out | No further query, but each dead IPv4-only peer would block the syncs of dual-stack phones. |

**Tests.** `a_partial_lookup_lets_no_fork_win_whether_the_known_machine_is_dead_or_lags`, `the_machine_of_a_partial_lookup_is_asked_and_a_later_lookup_adds_the_others`, and those of `dial/address_families.rs`.

**Cost.** One more query for a name with one family on a dual-stack device. Without monitors, a name whose one family always fails blocks the syncs that draw it, and with them it delays those by 4 s. A dual-stack
device whose resolver fails every AAAA query has that for each name, although all peers answer (T79). The wallet's inputs are those of a hidden machine, so the safe result stays. The `dns-lookup` crate is a new dependency.

**Found in the fix**, by a model that tested it and wrote none of it. With FORMERR or NOTAUTH the fork still won in 5 of 5 syncs, because glibc returns `EAI_NONAME` for those. As in [T44](t44-resolver-errors.md),
`h_errno` now tells them from a missing name. Treating every `EAI_NONAME` as a failure would have blocked the names of the hosts file. Test: `a_format_error_is_no_missing_name`.

**Limit.** A resolver that answers a failure with "no such record" still hides a machine. That is an unlisted replica, and no query can reveal it.
