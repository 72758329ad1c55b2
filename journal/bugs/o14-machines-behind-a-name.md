# O14: the check hid faulty machines behind one name

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** A name passed `peer-list check` if any of its addresses did. A name with 9 addresses passed too, although a wallet omits one (T24). It has no case.

**Cause.** Each probe was a sync with the whole name.

**Fix.** Each address is probed and reported as a machine, with `ip_address`. Those beyond the eighth are `dead`. Addresses without a route from the
checking host are not probed, and `localhost` is one machine.

**Test.** `the_check_of_a_list_tests_each_address_of_a_name`, which needs user namespaces.

**Cost.** `machines` can have several entries for one `peer`.
