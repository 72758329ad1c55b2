# T49: a name in the hosts file needed a name server

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The peers had IPv4 entries in `/etc/hosts`, the host had an IPv6 default route, and its name server was down. 3 of 3 syncs refused. Case: `hosts_file_needs_name_server`.

**Cause.** The lookup of the missing family passed the hosts file and failed in DNS.

**Fix.** An entry with a route is complete, unless `nsswitch.conf` has `dns` before `files`.

**Test.** `a_routed_entry_of_the_hosts_file_needs_no_name_server`.

**Cost.** Such an entry overrides the name's DNS records of both families.
