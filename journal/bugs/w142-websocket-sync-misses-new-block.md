# W142: a WebSocket sync refused if the monitors were one block ahead of its claims

Found by CI, in "entries that serve the fork cause no wrong tip, with or without monitors".

**Symptom.** With a block each second, about half of that test's runs ended in `below_attested_work` after 12 s. Before the WebSocket's fallback was rebuilt, 0 of 8 did.

**Cause.** Below the monitors' floor, a sync asks the winner's claimants again. That request was never relayed, because a relayed claim has no known tips, so a WebSocket wallet could not send it.
Which change made the attestations newer than the claims in this test was not traced.

**Fix.** A sync that reaches only WebSockets relays that request too. The verifier still decides whether a claim lacks known tips.
That includes the requests for known tips, which no test covers.

**What may remain.** By reading, one entry relays that request only once, so a block that reaches the peers after it still causes the refusal.

**Test.** That test is unchanged. It failed 13 of 24 runs without the fix, and 0 of 32 with it.
