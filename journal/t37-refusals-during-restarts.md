# T37: restarting nodes cause refusals (open)

Found by `scripts/measure-faulty-peers`. It is a regression, probably of the last fix of [T7](t7-catching-up-peer.md).

**Symptom.** While one honest node crashes and restarts each second, 1.0% to 1.5% of the syncs refuse with `silent_higher_claim` after about 39 s. At e609d83 none did.

**Cause.** Not found. In the one record that was read, the sync has a single, unready answer from a restarted node.

**Fix.** None was tried. T7's fix stays, because it prevents a lighter fork.

**Test.** None; only that script shows it.
