# T44: two failures of a resolver counted as definite

Found by a model that tested the wallet and wrote none of it. In both, the fork won.

| Symptom | Cause | Fix |
|---|---|---|
| The name server answered FORMERR for the honest name. | glibc returns `EAI_NONAME`, as for a missing name. | `NO_RECOVERY` in `h_errno`, and `EAI_FAIL`, are temporary failures. |
| A search domain answered for every name, and the honest name's own query failed. | The resolver returns the search domain's result. | With a search domain, a name with a dot is also looked up as an absolute name, unless the hosts file has it. |

**Tests.** `a_format_error_of_the_name_server_is_no_missing_name`, `a_wildcard_search_domain_hides_no_result_of_the_absolute_name`, `a_wildcard_without_addresses_hides_no_temporary_failure`.

**Limit.** The fix is for Unix, and is measured only with glibc. A search domain is detected in `/etc/resolv.conf`, `LOCALDOMAIN` and Linux's host name, so not on a phone.

**Cost.** With a search domain, each name is looked up twice. If both exist, the absolute name wins, whatever `ndots` says.
