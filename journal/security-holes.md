# Holes found in the design and in the first implementation

The design started with three known holes closed: a history not bound to the proof, backdated samples,
and future timestamps. These were found later.

## While implementing

1. **Impostors could spend the header budget**, and **the pair check had no forward bound**. Both are in
   `header-and-proof-layout.md`.

## While writing the proof

2. **The union bound counted the wrong tips.** The i-th *audited* leader got the share `1 / (i (i + 1))`
   of 2^-64. But screening samples count towards the audit, and are drawn before a tip becomes the
   audited leader. Peers can present up to 192 tips by reconnecting, and whichever passed the screen
   became number 1, so the true bound was about 2^-57. Tips are now numbered when they are claimed. With
   two tips that costs at most 1.6 bits, or two samples.
3. **A fork could pass as an extension of the stored tip.** Only the history was consulted. A fork whose
   stable tip commits to the honest history, while its interlink leads elsewhere, was not audited against
   the stored chain. An extension now also needs the proof's last header at or below the stored height to
   be in the stored proof, which always holds for a valid chain.
4. **A tree node could be confirmed as a transaction.** Leaves were the ids themselves, so the zero root
   of an empty block, or any inner node, had a valid path. A payer who hands over such an "id" would have
   been confirmed by a hostile node. Leaves now hash the id again.
