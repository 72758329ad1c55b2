# K20: over 32 health-gated names deadlocked a joint start

Found by a model that read the journal of release 0.5.0.

**Cause.** Such a name resolves only for a ready node, so a joint start relies on the remembered sockets. A node kept 32, which is no majority of a longer list.

**Fix.** It also keeps the socket of each seed or listed peer that has a name, up to 1,024. Test: `file_keeps_the_socket_of_each_named_peer_and_only_the_recent_others`. No joint start of that size was run.

**Limit.** A node learns a socket only from an outbound connection, and samples its 8 once a minute. Release 0.5.0 ignores the file once it exceeds 16 KiB.
