# T61: a failed read of the resolver's files counted as an empty file

Found by a model that tested the wallet and wrote none of it. It is a remainder of [T3](t3-local-failures.md).

**Symptom.** With 12 descriptors, the wallet asked another host of the honest peer's name, and 17 of 300 syncs adopted the fork. Case: `unread_name_configuration`.

**Cause.** After `EMFILE`, it ignored `ndots`, the search domains or the hosts file. The next `getaddrinfo` got a descriptor, and its address counted as the whole result.

**Fix.** A lack of resources fails the lookup, as the client's own failure.

**Test.** `a_lack_of_descriptors_is_an_error_and_a_missing_file_is_empty`.

**Cost.** None.
