# W16: a follower stopped polling a peer that came back unready

Found by a model that tested the wallet and wrote none of it.

**Symptom.** New tips came once a minute for ten minutes. Case: `follower_stops_polling_restarted_peer`.

**Cause.** A peer whose poll started an undecided sync was penalised, whatever made that sync undecided.

**Fix.** There is no penalty if the peer answered in that sync and was catching up, or was not at fault.

**Test.** `peer_that_returns_unready_is_still_polled`.

**Cost.** None known.
