# Names: one lookup, and no failure is silence

## The problem

A sync may adopt a tip once each drawn machine has answered or timed out. 0.4.0 let a peer time out if its name did not exist, so that a removed
name blocked no sync. That needed a true answer to "does this name not exist, or did the lookup fail?", and `getaddrinfo` does not give one.

## What failed: emulating the resolver

| entries in [bugs/](bugs/README.md) | what they found |
|---|---|
| T3, T18, T61 | Without descriptors or a network, the C library reports a missing name. |
| T28, T44, T46, T47 | A failed query hides behind the other address family, FORMERR, a later NSS source or a search domain. |
| T48, T49, T52, T53, T58 | The code that detected those misread the host's configuration, or blocked a working one. |
| T56, T57, T60 | Its further queries made slow lookups slower: 12 in series for a removed name. |

The fixes parsed `resolv.conf`, `nsswitch.conf` and the hosts file, repeated the search list, probed for wildcards, and matched English error text.
Most of that did nothing on a phone, and `ipv4only.arpa`, the test for an outage there, is served locally by DNS64 resolvers. Five known issues remained, whose inputs equalled those of a correct case.

The wrong guess was that the causes were few. **When a conclusion permits an adoption and rests on an error code, do not refine the classification. Remove the conclusion.**

## The rule

A machine has an address or it has none. Without one it cannot time out. After a window of failed lookups the sync refuses with `unresolved_name`.
`dial/` went from 1,492 lines to 337, and the client's directory from 501 to 293.

One honest peer has a name, and seven serve a fork. One sync for each row, with glibc 2.36 and a name server on loopback:

| resolver | 0.4.0 | now |
|---|---|---|
| NXDOMAIN, with or without a wildcard search domain | **the fork**, 4.0 s | refusal, 4.2 s |
| SERVFAIL, with or without that domain | refusal, 45 s | refusal, 4.2 s |
| A fails, and AAAA has no route | refusal, 45 s | refusal, 4.2 s |
| silent first name server, removed name | refusal, 45 s | refusal, 5.0 s |
| `ndots:5` and three failing search domains | honest tip, 28 queries | honest tip, 2 queries |
| plain entry of the hosts file | honest tip | **refusal**; the honest tip with the alias `node1.` |

## Options

| option | why not |
|---|---|
| `dns-lookup`, for typed errors | No error's type matters any more, so the standard library's call suffices. |
| `hickory-resolver` | It bypasses a phone's resolver. |
| Passing the name as written | After a failed query, a wildcard search domain supplies another host, whose silence lets the fork win (T44). Nodes do this, because they conclude nothing from silence. |
| The absolute name, and then the written one | It would keep the hosts file working, but its address must not time out. That is the placeholder logic again. |
| Refusing at the first failure | A phone that is just coming online fails its first lookups. |
| Reusing a lookup from before a network change (T57) | The old network's answer can be a portal's address or another NAT64 prefix. Each notification still restarts the call. |

## The price

- A removed name, or one with only IPv6 addresses on an IPv4 network, blocks the syncs that draw it until it is delisted. The refused call fetches a newer list and starts again.
- A lookup that succeeds can lack machines. If only the AAAA query fails and the IPv4 machine is dead, that peer times out. On Unix, 0.4.0 detected this with further queries.
  No resolver can prove that its answer is complete, so the manual tells publishers to list addresses.

## Proxies

The same rule holds behind SOCKS5. Replies 3, 7 and 8 show no attempt at the peer, and reply 4 for a name can be a failed lookup. With reply 3 blamed on the peer, the fork won in
`a_peer_that_the_proxy_has_not_contacted_does_not_time_out`. The price is a refusal at the deadline when a sync draws an IPv6 address behind an IPv4-only proxy.
