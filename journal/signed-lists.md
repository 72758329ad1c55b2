# Signed lists: the network's name, superseded lists and key rotation

This supersedes the sections "The signed list" of `stateless-server.md` and `wallet-networks.md` where they differ.

## The problem

In 0.3.0 a new wallet took any list of its publisher over the network file's peers. With 8 of 24 peers that named list 5
and delivered list 1, whose retired keys they held, 39 of 300 new wallets adopted a lighter fork. A list of one network
was valid on another. A list signed with a clock a year ahead hid all later ones, and a new publisher key cut off every
released app.

## Naming the network

0.3.0 refuses a list with an unknown key, and its wallets must keep getting lists.

| option | verdict |
|---|---|
| The second signature in a TOML comment | 0.3.0 reads it, but its nodes strip comments. An upgraded node would download whole lists to learn whether a peer has the comment. Not built. |
| The genesis hash in a duplicate peer entry, which 0.3.0's draw ignores | Even old nodes relay it, but every reader would have to know which peers are not peers. Not built. |
| A `[network]` table, and a new request for it | Built. A node derives the old form by dropping the table, so the publisher has one file and claims have one version. |

Old nodes relay only the unnamed form, so two upgraded nodes can have one version in different forms. Equal versions
therefore do not end the exchange: every fifth round offers or requests the named list anyway.

With two nodes of each release on loopback, a named list and then a rotated one reached all four within 1 s, and a 0.3.0
wallet followed both. A new wallet that had synced while only an unnamed list existed did not: it skips for a day each
peer that named a version and delivered nothing. So the publisher must publish a named list before it releases the app.

`sign` without `--network` could have written an unnamed list with a warning. New wallets would then silently stay on
their old peers. It looks for the key's network file instead, and fails if there is none.

## Superseded lists

| rule | what it stops by itself |
|---|---|
| A list must have at least the version that its peer named | The attack above. The peers can still name version 1. |
| Before a list is stored, every peer that named a higher version is asked | Hostile peers that take the four requests of a sync. It costs bytes only when a real new list has arrived. |
| `minimum_list_version` | Every list older than the app, even with no honest peer. It also voids an older stored list. |
| With neither a minimum nor a stored list, a majority that names a higher version prevails | Slow honest peers, for network files of 0.3.0. |

Rejected:

- Asking the highest versions first. Four peers with false versions would take every request of a phone that syncs daily.
- The majority rule for all wallets. A phone whose old list has become mostly hostile could never leave it.
- Setting the minimum from the clock in `network-file`. Adding one node to an outdated address book would then void the
  current list, and bring back the peers that it retired.

## The shipped version

`network-file --peer-list` copies a list into the app, and every new install then downloaded the same list before its first draw:
3 connections and 17.9 KB, against none and 10.5 KB without a publisher. A call now seeks only versions above `minimum_list_version`.
The file can have been edited since it was written, so a failing sync still fetches that version, and ends early to have time for it.
A first variant lacked the early end, and a wallet with 2 live peers of 8 refused at its deadline.

A digest of the list in the network file would tell an edit exactly. It was rejected because release 0.4.0 refuses a file with an unknown key.

## Rotation

A list carries the whole chain of rotations, so a wallet needs no state beside the list's bytes, and an app of any age
finds its own key in it. The first design checked a new list only against the stored list's signer. A list of that signer
without the chain was then stored, failed to verify against the network file's key, and made the retired key valid again.
A second hole was the merge of two processes' states by version alone.

A rotation cannot recover from theft: the thief can sign a rotation too, and a wallet follows the first that it sees.
