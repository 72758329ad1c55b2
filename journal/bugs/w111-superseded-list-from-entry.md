# W111: a WebSocket wallet took a superseded list although an entry had named the newer one

Found by a model that tested the wallet and wrote none of it.

**Symptom.** All nodes of the wallet's list were retired. One entry had the next list, whose nodes were on a lighter chain and which lacked the other entry. That one named a third list. 8 of 16 syncs verified the lighter chain.

**Cause.** The update awaited only the lowest named version, so the first delivery ended it.

**Fix.** Each entry is awaited for the version that it has named. One that names a false version costs at most the update's short timeout.

**Limit.** An entry that has not answered its hello within half a window of the draw names no version. One machine of each key is asked.

**Test.** `websocket_wallet_takes_the_highest_list_that_an_entry_delivers`.
