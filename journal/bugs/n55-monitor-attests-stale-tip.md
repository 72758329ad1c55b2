# N55: monitors that lose TCP attest a stale tip

Found by a model that tested the monitors and wrote none of them.

**Symptom.** A firewall dropped TCP between the monitors and the peers, but not UDP. The monitors kept attesting a tip that fell ever further behind, and marked every honest peer with `unserved_claim`.

**Cause.** A monitor blamed each claimant for a tip that did not arrive, even if all of them claimed it. Its readiness needed only claims, which come by UDP.

**Fix.** While most listed peers are ready and ahead, no claim times out, and the marks of claimants stay. After 10 s of that, the monitor stops attesting, logs a warning, and fails `/health`.
It does not stop at once, because a deep reorg's download would then leave syncs unattested. A hostile majority could already stop attestations by silence.

The test showed a second fault: the probes that spanned the start or the end of the outage counted as silence, because older or later answers served as their control.
Now most peers must have answered on that carrier throughout, and a quarter of them since the probe began. The marking times of all hostile strategies on the virtual clock are unchanged.

**Cost.** A new staller is not marked while the monitor lags.

**Tests.** `monitor_that_cannot_obtain_the_tip_of_most_peers_marks_none_and_stops_attesting` and `short_download_of_the_tip_of_most_peers_interrupts_no_attestation_and_ends_no_mark`.
