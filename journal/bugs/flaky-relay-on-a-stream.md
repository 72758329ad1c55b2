# The second checker missed a relay request on a stream

Found by a model that repeated the tests and wrote none of the code.

**Symptom.** 1 of about 200 recorded runs violated `eight_peers_are_asked`, which failed three of the audit's tests.

**Cause.** The only direct peer was restarting and lost the first datagram, so the wallet asked it over Noise for the other claims. It also answered the repeated datagram.
The checker expected such a relay only from a node that answers no datagram.

**Fix.** It also does if the node first answered on a stream, and that stream has a request with exactly the size for all other peers. The recorder cannot read that request.

**Test.** `test_reported_peers_count_only_with_a_request`. The failed recording now has no violation.
