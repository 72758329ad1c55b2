# W21: a watched payment above a lower tip stayed unknown

Found by reading, by the model that fixed the same fault for stored sends (W4).

**Symptom.** A shorter and heavier chain replaced a watched payment's block. The follower reported `unknown` with no `reorged` event, and did not
search for the payment, until the chain reached the old height. An app keeps its earlier result after `unknown`, so it showed a confirmation.

**Cause.** Every block above the verified tip was unknown, because that tip may be the ancestor of a block that another process has verified.

**Fix.** A block that the follower has itself proved is orphaned once its client adopts a lower tip, as a stored send's block is.

**Limit.** A `last_block` that the follower has never proved stays `unknown` above the tip, as in `check_blocks`:
`block_above_the_verified_tip_is_unknown_until_the_chain_reaches_its_height`.

**Test.** `payment_above_the_tip_of_a_shorter_and_heavier_chain_is_reorged`.

**Cost.** One search, which shows the payment's id to peers, as after any reorg.
