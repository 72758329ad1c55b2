# The load's recorder missed the relayed claim of a newly listed peer

Found by a model that repeated the tests on busy cores, after a CI run had failed in a test whose name its output did not keep.

**Symptom.** `phones_of_a_load_fetch_a_newer_list_only_with_old_list_share` reported that no peer had claimed the adopted tip. On two busy cores, 6 of 21 syncs did so at the test's rate, and all 57 of a burst.

**Cause.** The recorder knows only the peers of the network file. For another machine it kept the tip in a hello or a direct claim. A phone with a ticket gets that machine's claim through the relay of its first entry.

**Fix.** The recorder learns each session's peers, and records that claim as the machine's answer. A first guess, that the machine relayed its own claim, changed nothing. The checker is unchanged. `.ci/run` prints the failed tests last.

**Test.** The same test has a third load, a burst.
