# Bugs

Each entry records one bug: its trigger, its cause and its fix. The open ones are in [the README](../../README.md#known-issues).

| entry | bug |
|---|---|
| [t1-forgotten-claims](t1-forgotten-claims.md) | T1: a restarted sync forgot its claims |
| [t2-unread-claims](t2-unread-claims.md) | T2: unread claims timed out |
| [t3-local-failures](t3-local-failures.md) | T3: exhausted descriptors timed a peer out |
| [t4-overruled-claim](t4-overruled-claim.md) | T4: an honest claim was overruled |
| [t5-skipped-peer](t5-skipped-peer.md) | T5: an honest peer was skipped |
| [t6-lagging-replica](t6-lagging-replica.md) | T6: a lagging replica answered for its peer |
| [t7-catching-up-peer](t7-catching-up-peer.md) | T7: a peer that was catching up did not prevent a lighter fork |
| [t8-overloaded-honest-peer](t8-overloaded-honest-peer.md) | T8: an overloaded honest node went unheard |
| [t9-nested-toml](t9-nested-toml.md) | T9: nested TOML overflowed the stack |
| [t10-dripped-bytes](t10-dripped-bytes.md) | T10: dripped bytes stopped the clock |
| [t11-stale-claims](t11-stale-claims.md) | T11: ever older claims spent the header budget |
| [t12-many-claims](t12-many-claims.md) | T12: many cheap claims took 42 s of CPU time |
| [t13-needless-refusals](t13-needless-refusals.md) | T13: needless refusals and delays (partly fixed) |
| [t14-reconnects-to-a-replaced-key](t14-reconnects-to-a-replaced-key.md) | T14: wallets reconnect at a high rate to a node whose key was replaced |
| [t15-short-window](t15-short-window.md) | T15: one recorded window lasted 3.14 s (not reproduced) |
| [t16-unheard-honest-peer](t16-unheard-honest-peer.md) | T16: an unheard honest peer (open) |
| [t17-stable-tip-of-a-file](t17-stable-tip-of-a-file.md) | T17: `verify` ignored the work above its stable tip |
| [t18-outage-at-the-start](t18-outage-at-the-start.md) | T18: time without a network before the first answer counted against peers |
| [t19-lost-route](t19-lost-route.md) | T19: a lost route or a lack of ports still timed a peer out |
| [t20-queued-claims](t20-queued-claims.md) | T20: a restart discarded queued claims and drawn peers |
| [t21-claims-of-queries](t21-claims-of-queries.md) | T21: the claim that came with a new list was discarded |
| [t22-delisted-quorum](t22-delisted-quorum.md) | T22: delisted peers made the quorum |
| [t23-unserved-lighter-claim](t23-unserved-lighter-claim.md) | T23: a lighter honest claim refused a sync |
| [t25-remembered-udp-block](t25-remembered-udp-block.md) | T25: the memory of blocked UDP decided who was heard |
| [t26-late-route](t26-late-route.md) | T26: a host without a routable address got no window when its route appeared |
| [t27-local-firewall](t27-local-firewall.md) | T27: the phone's own firewall timed an honest peer out |
| [t28-partial-lookup-failure](t28-partial-lookup-failure.md) | T28: a failed lookup of one address family counted as definite |
| [t29-ready-during-fork-download](t29-ready-during-fork-download.md) | T29: a node became ready on a lighter fork while it downloaded the heavier chain |
| [t30-unaudited-query-claims](t30-unaudited-query-claims.md) | T30: two kinds of claims in queries were ignored |
| [t31-interrupted-poll](t31-interrupted-poll.md) | T31: an interrupted poll dropped the claim in its socket |
| [t32-panic-in-list-request](t32-panic-in-list-request.md) | T32: a request for a list during a sync panicked |
| [t33-known-tip-behind-load-balancer](t33-known-tip-behind-load-balancer.md) | T33: another machine's ready answer expired a known tip |
| [t34-orphaned-stored-tip](t34-orphaned-stored-tip.md) | T34: a repairing node's orphaned tip caused refusals |
| [t35-claim-after-the-decision](t35-claim-after-the-decision.md) | T35: a claim that arrived during the queries was ignored |
| [t36-dead-peers-without-udp](t36-dead-peers-without-udp.md) | T36: without UDP, dead peers make a first sync refuse |
| [t37-refusals-during-restarts](t37-refusals-during-restarts.md) | T37: restarting nodes caused refusals |
| [t38-delisted-unheard-peer](t38-delisted-unheard-peer.md) | T38: a delisted node that had heard no seed blocked one call |
| [t40-hung-proxy](t40-hung-proxy.md) | T40: a hung proxy timed an honest peer out |
| [t41-firewall-before-first-packet](t41-firewall-before-first-packet.md) | T41: a firewall that started before a machine's first packet timed it out |
| [t42-full-send-buffer](t42-full-send-buffer.md) | T42: a datagram that found the send buffer full counted as sent |
| [t43-own-requests-fill-the-uplink](t43-own-requests-fill-the-uplink.md) | T43: the wallet's own retries filled its uplink |
| [t44-resolver-errors](t44-resolver-errors.md) | T44: two failures of a resolver counted as definite |
| [t45-local-failure-in-a-search](t45-local-failure-in-a-search.md) | T45: the phone's own failure made a mined payment `not_found` |
| [t46-nss-source-hides-dns-failure](t46-nss-source-hides-dns-failure.md) | T46: a source after `dns` hid a name server's failure |
| [t47-relative-name-hides-dns-failure](t47-relative-name-hides-dns-failure.md) | T47: a relative name hid a name server's failure |
| [t48-absolute-lookup-blocks-relative-name](t48-absolute-lookup-blocks-relative-name.md) | T48: the absolute lookup blocked a relative name |
| [t49-hosts-file-needs-name-server](t49-hosts-file-needs-name-server.md) | T49: a name in the hosts file needed a name server |
| [t50-filtered-datagrams](t50-filtered-datagrams.md) | T50: live peers were never asked on a connection |
| [t51-large-audit-deadlocks](t51-large-audit-deadlocks.md) | T51: two deadlocks of large audits |
| [t52-search-domain-shadows-short-name](t52-search-domain-shadows-short-name.md) | T52: a search domain shadowed a name without a dot |
| [t53-misread-name-configuration](t53-misread-name-configuration.md) | T53: the wallet misread the hosts file and `nsswitch.conf` |
| [t54-general-proxy-failure](t54-general-proxy-failure.md) | T54: a proxy's general failure counted against a peer |
| [t55-extension-of-a-rival](t55-extension-of-a-rival.md) | T55: a rival's extension blocked a sync |
| [t56-silent-first-name-server](t56-silent-first-name-server.md) | T56: a silent first name server ended every send |
| [t57-lookup-of-the-old-network](t57-lookup-of-the-old-network.md) | T57: calls waited for the old network's lookups |
| [t58-full-names-below-ndots](t58-full-names-below-ndots.md) | T58: with `ndots:5`, syncs with full names refused |
| [t59-outage-without-tcp](t59-outage-without-tcp.md) | T59: a silent outage made syncs without TCP refuse |
| [t60-list-needs-another-lookup](t60-list-needs-another-lookup.md) | T60: behind a silent first name server, a newer list never arrived |
| [t61-unread-name-configuration](t61-unread-name-configuration.md) | T61: a failed read of the resolver's files counted as an empty file |
| [w1-failed-send-mined](w1-failed-send-mined.md) | W1: a send that failed with an error was mined |
| [w2-frozen-stable-send](w2-frozen-stable-send.md) | W2: a killed sync froze a stable send |
| [w3-unsaved-statuses](w3-unsaved-statuses.md) | W3: an orphaned send stayed confirmed while the state could not be saved |
| [w4-send-above-tip](w4-send-above-tip.md) | W4: a send stayed confirmed above the verified tip |
| [w5-stale-status-stored](w5-stale-status-stored.md) | W5: a suspended app stored an orphaned block |
| [w6-denials-from-a-fork](w6-denials-from-a-fork.md) | W6: peers on a fork made a mined payment `not_found` |
| [w7-pool-to-block](w7-pool-to-block.md) | W7: `not_found` while a payment moved from the pool to a block |
| [w8-not-sent-after-eviction](w8-not-sent-after-eviction.md) | W8: a mined transaction was not_sent |
| [w9-unreported-corruption](w9-unreported-corruption.md) | W9: a corrupt state listed no sends |
| [w10-cancelled-send](w10-cancelled-send.md) | W10: a cancelled send was not stored |
| [w11-state-lock](w11-state-lock.md) | W11: the state's lock failed sends |
| [w12-fork-during-call](w12-fork-during-call.md) | W12: a child that was forked during a call could never sync |
| [w13-python-exit](w13-python-exit.md) | W13: Python aborted at exit |
| [w14-check-blocks-ids](w14-check-blocks-ids.md) | W14: check_blocks revealed stored sends |
| [w15-send-gives-up](w15-send-gives-up.md) | W15: a send gave up where a sync worked |
| [w16-unpolled-peer](w16-unpolled-peer.md) | W16: a follower stopped polling a peer that came back unready |
| [w17-indexer-truncated-reply](w17-indexer-truncated-reply.md) | W17: the example indexer exited on a truncated reply |
| [w18-unchecked-block](w18-unchecked-block.md) | W18: an orphaned send stayed confirmed while TCP was blocked |
| [w19-unsampled-peer](w19-unsampled-peer.md) | W19: one slow answer kept a peer out of every sample |
| [w20-lagging-replica-answers](w20-lagging-replica-answers.md) | W20: a lagging machine answered for its peer's payments |
| [w21-watched-payment-above-tip](w21-watched-payment-above-tip.md) | W21: a watched payment above a lower tip stayed unknown |
| [w22-discarded-fork-stored](w22-discarded-fork-stored.md) | W22: a discarded fork was stored, and confirmed a send |
| [w23-unreported-confirmation](w23-unreported-confirmation.md) | W23: a follower never reported a send's confirmation |
| [w24-not-sent-after-deletion](w24-not-sent-after-deletion.md) | W24: a mined send was not_sent after the state was deleted |
| [w25-no-resend-after-lost-state](w25-no-resend-after-lost-state.md) | W25: a confirmed send of a lost state was not resent after a reorg |
| [w26-interrupted-python-send](w26-interrupted-python-send.md) | W26: Ctrl-C at the end of a Python send left it unstored |
| [w27-frozen-confirmation-count](w27-frozen-confirmation-count.md) | W27: a send was stable with 4 confirmations |
| [w28-deleted-state-directory](w28-deleted-state-directory.md) | W28: an open client never saved again after its directory was deleted |
| [w29-send-with-old-list](w29-send-with-old-list.md) | W29: a send went to delisted peers after a failed save |
| [w30-upload-after-withdrawal](w30-upload-after-withdrawal.md) | W30: a running send reconnected and transmitted after its withdrawal |
| [w31-cancelled-send-dropped](w31-cancelled-send-dropped.md) | W31: a corruption dropped a cancelled send from an open client |
| [w32-send-cancelled-twice](w32-send-cancelled-twice.md) | W32: a send that was cancelled twice returned before it was stored |
| [w33-cancellation-undoes-withdrawal](w33-cancellation-undoes-withdrawal.md) | W33: a cancelled Python send stored a withdrawn transaction again |
| [w34-lock-takeover-loses-stamp](w34-lock-takeover-loses-stamp.md) | W34: a lock takeover with several waiters marked the state as a copy |
| [w35-python-repeat-without-thread](w35-python-repeat-without-thread.md) | W35: Python's repeat of an accepted send raised an error if no thread could start |
| [w36-briefly-missing-state](w36-briefly-missing-state.md) | W36: a state that was briefly missing stopped all resends |
| [w37-second-restore](w37-second-restore.md) | W37: a second restore resent a withdrawn send |
| [w38-unwritable-lock-file](w38-unwritable-lock-file.md) | W38: another user's lock file was never updated |
| [w39-blocking-send-interrupted-twice](w39-blocking-send-interrupted-twice.md) | W39: a second Ctrl-C ended Python's `send` before it was stored |
| [w40-withdrawal-before-restoration](w40-withdrawal-before-restoration.md) | W40: a cancelled task stored a send after its withdrawal |
| [w41-restore-drops-repeat](w41-restore-drops-repeat.md) | W41: a restore silently dropped the repeat of a withdrawn send |
| [w42-withdrawal-in-a-full-state](w42-withdrawal-in-a-full-state.md) | W42: in a full state, a cancelled send undid its withdrawal |
| [w43-deferred-kotlin-cancellation](w43-deferred-kotlin-cancellation.md) | W43: Kotlin's `cancel` reached the library after a withdrawal |
| [w44-task-group-cancels-later](w44-task-group-cancels-later.md) | W44: a task group cancels its send after the withdrawal (partly fixed) |
| [n1-unflushed-segments](n1-unflushed-segments.md) | N1: a copied data directory was never flushed |
| [n2-mutual-repair](n2-mutual-repair.md) | N2: damaged nodes could not repair each other |
| [n3-suspended-readiness](n3-suspended-readiness.md) | N3: a stranger suspended readiness |
| [n4-staging-lock](n4-staging-lock.md) | N4: stalled downloads held the staging lock |
| [n5-stale-confirmation](n5-stale-confirmation.md) | N5: stale nodes confirmed each other |
| [n6-lost-transactions](n6-lost-transactions.md) | N6, N19: accepted transactions were lost |
| [n7-repeated-downloads](n7-repeated-downloads.md) | N7: slow downloads were repeated |
| [n8-endless-merge](n8-endless-merge.md) | N8: a merge that never ended |
| [n9-unrecovered-segments](n9-unrecovered-segments.md) | N9: truncated and unreadable segments |
| [n10-repair-fills-disk](n10-repair-fills-disk.md) | N10: a repair source filled the disk |
| [n11-unresolved-neighbours](n11-unresolved-neighbours.md) | N11: forged sources in the node's subnet blocked its UDP replies |
| [n12-peer-memory](n12-peer-memory.md) | N12: one address exceeded the memory limit |
| [n13-address-book](n13-address-book.md) | N13: one address filled the address book |
| [n14-undelivered-claims](n14-undelivered-claims.md) | N14: slow and undelivered chains |
| [n15-paused-miner](n15-paused-miner.md) | N15: a paused miner used its stale tip |
| [n16-late-scrub](n16-late-scrub.md) | N16: a flipped bit was reported after minutes |
| [n17-relay-source-address](n17-relay-source-address.md) | N17: relays stayed broken after the host's address changed |
| [n18-seccomp-filter](n18-seccomp-filter.md) | N18: a seccomp filter ended a ready node at its first datagram |
| [n20-lost-first-segment](n20-lost-first-segment.md) | N20: a lost first segment with an orphaned tip was never replaced |
| [n21-deleted-valid-blocks](n21-deleted-valid-blocks.md) | N21: a slow clock deleted valid blocks |
| [n22-replicas-at-two-sites](n22-replicas-at-two-sites.md) | N22: sites with a replica of each key never rejoined |
| [n23-repeated-transactions](n23-repeated-transactions.md) | N23: relayed transactions starved the download of blocks |
| [n24-slow-clock-chose-stale-replica](n24-slow-clock-chose-stale-replica.md) | N24: a node with a slow clock changed to a stale replica |
| [n25-probes-evicted-inbound-peers](n25-probes-evicted-inbound-peers.md) | N25: probes and surveys evicted a full node's inbound peers |
| [n30-reorg-on-full-disk](n30-reorg-on-full-disk.md) | N30: a reorg on a full disk lost transactions |
| [n31-log-replaced-before-stop](n31-log-replaced-before-stop.md) | N31: a log that was replaced just before a stop lost blocks |
| [n32-unreadable-pool](n32-unreadable-pool.md) | N32: an unreadable pool file counted as corrupt |
| [n33-connect-filter-needs-capability](n33-connect-filter-needs-capability.md) | N33: some kernels filter connects only with a capability (a limit) |
| [n34-restored-pool-without-space](n34-restored-pool-without-space.md) | N34: a restored pool had no disk reservation |
| [n35-late-insertion-corrupts-pool](n35-late-insertion-corrupts-pool.md) | N35: a stopping node corrupted its saved pool |
| [l1-lasting-collapse](l1-lasting-collapse.md) | L1 and L2: a collapse outlasts its cause |
| [l1-traffic-budget](l1-traffic-budget.md) | L1: only its deadline bounded a call's traffic |
| [l3-false-overload-marks](l3-false-overload-marks.md) | L3: anyone can make a node mark an overload |
| [l4-honest-peers-named-as-stalled](l4-honest-peers-named-as-stalled.md) | L4: a congested sync names honest peers as stalled |
| [l5-no-udp-and-one-family](l5-no-udp-and-one-family.md) | L5: no sync on a network without UDP and IPv6 |
| [l6-known-tip-exhausts-budget](l6-known-tip-exhausts-budget.md) | L6: the wait for a known tip uses up the traffic budget |
| [l7-own-failure-names-peers](l7-own-failure-names-peers.md) | L7: the phone's own failure names honest peers as stalled |
| [o1-replica-seed](o1-replica-seed.md) | O1: a replica ignored its seed |
| [o2-backup-without-key](o2-backup-without-key.md) | O2: a backup without a usable key passed |
| [o3-forgotten-rotation](o3-forgotten-rotation.md) | O3: a restored node forgot the publisher's rotation |
| [o4-replaced-device](o4-replaced-device.md) | O4: a device was replaced |
| [o5-published-private-key](o5-published-private-key.md) | O5: a private key was published as a peer |
| [o6-list-never-arrives](o6-list-never-arrives.md) | O6: a wallet never got the new list, or lost a call |
| [o7-replaced-seeds](o7-replaced-seeds.md) | O7: replaced keys left no seed |
| [o8-swapped-rotation-keys](o8-swapped-rotation-keys.md) | O8: swapped key files retired the new key |
| [o9-unchecked-tcp-tip](o9-unchecked-tcp-tip.md) | O9: the check ignored the tip that TCP reaches |
| [o10-lost-group](o10-lost-group.md) | O10: a replaced file lost its group |
| [o11-status-page](o11-status-page.md) | O11: the status page misled its reader |
| [o12-truncated-log](o12-truncated-log.md) | O12: a backup with a truncated log passed |
| [o13-merged-segment-backup](o13-merged-segment-backup.md) | O13: a backup did not repair a merged segment |
| [o14-machines-behind-a-name](o14-machines-behind-a-name.md) | O14: the check hid faulty machines behind one name |
| [o15-overwritten-key-file](o15-overwritten-key-file.md) | O15: an output flag destroyed a key file |
| [o16-silent-list-reload](o16-silent-list-reload.md) | O16: a damaged list was reloaded silently |
| [o17-start-on-full-disk](o17-start-on-full-disk.md) | O17: unfinished segments prevented a start on a full disk |
| [o18-early-reload](o18-early-reload.md) | O18: a reload just after the start ended the node |
| [o19-replica-behind-load-balancer](o19-replica-behind-load-balancer.md) | O19: a replica took its load balancer for itself |
| [o20-retired-replica](o20-retired-replica.md) | O20: a retired replica kept its primary unready |
| [o21-unflushed-backup](o21-unflushed-backup.md) | O21: the manual's backup was not flushed, and its repair copies could be unreadable |
| [o25-list-of-a-replaced-publisher](o25-list-of-a-replaced-publisher.md) | O25: a replaced publisher's list erased the new one |
| [o26-incomplete-event-log](o26-incomplete-event-log.md) | O26: a full disk left gaps in the event log |
| [o27-repeated-backup](o27-repeated-backup.md) | O27: a repeated backup overwrote the good one, and a restore could do nothing |
| [o28-list-race-at-start](o28-list-race-at-start.md) | O28: a peer's list could fail a node's start |
| [o29-restore-overwrites-key](o29-restore-overwrites-key.md) | O29: a restore overwrote the node's key |
| [o30-dropped-signing-key](o30-dropped-signing-key.md) | O30: a new list dropped a peer's signing key |
| [o31-history-in-existing-directory](o31-history-in-existing-directory.md) | O31: the manual copied the history into a subdirectory |
| [c1-c6-weakened-tests](c1-c6-weakened-tests.md) | C1 to C6: weakened tests |
| [c6-no-mutation-test-in-ci](c6-no-mutation-test-in-ci.md) | C6: no mutation test in CI |
| [c7-narrowed-promises](c7-narrowed-promises.md) | C7: narrowed promises and contradictions |
| [c7d-cheap-deep-confirmations](c7d-cheap-deep-confirmations.md) | C7d: confirmations beyond 1,152 were cheap to forge |
| [c7f-discarded-results](c7f-discarded-results.md) | C7f: a cancellation discarded a result with its one-time notices |
| [flaky-deep-confirmation-count](flaky-deep-confirmation-count.md) | A new wallet counted too few confirmations after a rise of the difficulty |
| [flaky-killed-log](flaky-killed-log.md) | A test expected a killed node's standard error to be complete |
| [flaky-planted-faults](flaky-planted-faults.md) | Two planted faults depended on the recorded run |
| [flaky-relay-on-a-stream](flaky-relay-on-a-stream.md) | The second checker missed a relay request on a stream |
| [flaky-reserved-udp-port](flaky-reserved-udp-port.md) | Another socket took a node's reserved UDP port |
| [flaky-saturated-scenarios](flaky-saturated-scenarios.md) | Scenarios refuse syncs on saturated cores (partly fixed) |
| [flaky-scenario-shutdown](flaky-scenario-shutdown.md) | The end of a scenario made its last node unready |
| [flaky-tcp-filter-without-root](flaky-tcp-filter-without-root.md) | Two tests of the TCP filter failed without root |
