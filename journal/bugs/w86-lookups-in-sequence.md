# W86, W121: slow lookups ran in sequence, and a refusal named healthy peers

Found by models that tested the wallet and wrote none of it.

**Symptom.** With a silent first name server, each lookup takes 5 s. A returning wallet took 14 s, and 5 s in 0.4.0. A sync that ended at its deadline once had 17 healthy names in `stalled_peers` (W121).

**Causes.** A name was resolved at the first request to it, and a sync asks its machines in stages. The refusal named every lookup that had started and given no address.

**Fix.** Once a lookup has taken 400 ms, those of the first 16 peers of the draw and of 16 monitors and entries start too. Their results are kept until a request needs them, so the verifier's inputs only come sooner.
The sync now takes 5.5 s. A refusal names an unfinished lookup only if it has taken 2 s, and twice as long as the slowest successful one.

**Rejected.** Resolving those names in every call. A call that needs only its entry would then make up to 32 lookups on a healthy network.

**Tests.** `a_slow_lookup_starts_those_of_the_other_peers`, `an_unfinished_lookup_is_reported_only_after_a_stall`.

**Limit.** If no lookup has succeeded, a slow resolver looks like a name that hangs.
