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
| [t69-partition-hides-heavier-chain](t69-partition-hides-heavier-chain.md) | T69: wallets verified the lighter side of a partition |
| [t70-replayed-list-removes-monitors](t70-replayed-list-removes-monitors.md) | T70: a replayed list removed a wallet's monitors |
| [t71-partial-lookup](t71-partial-lookup.md) | T71: a failed AAAA query hid the honest machine |
| [t72-flooded-link](t72-flooded-link.md) | T72: hostile peers flooded the phone's link, and their answers showed that it worked (partly fixed) |
| [t73-deep-ancestor-evades-marks](t73-deep-ancestor-evades-marks.md) | T73: a staller that names a block just over k deep is never marked |
| [t74-harmless-claims-use-up-complaints](t74-harmless-claims-use-up-complaints.md) | T74: harmless claims use up a wallet's complaints |
| [t75-marked-stallers-delay-syncs](t75-marked-stallers-delay-syncs.md) | T75, T80: a marked staller delayed every sync (partly fixed) |
| [t76-rejecting-ipv6-peer](t76-rejecting-ipv6-peer.md) | T76: an IPv6 peer whose firewall rejects blocks syncs without UDP (open) |
| [t77-peers-with-both-families](t77-peers-with-both-families.md) | T77, T78: a listed address without a route delayed or stopped each sync (open) |
| [t81-stored-heavier-tip](t81-stored-heavier-tip.md) | T81: a wallet that had adopted an undrawn machine's heavier tip refused afterwards |
| [t82-hello-of-a-drawn-peer](t82-hello-of-a-drawn-peer.md) | T82: a sync ignored the heavier tip in a drawn peer's hello |
| [t83-honest-peer-attested-faulty](t83-honest-peer-attested-faulty.md) | T83: no sync asked an honest heavier peer that was attested faulty (partly fixed) |
| [t84-entry-answers-closed-windows](t84-entry-answers-closed-windows.md) | T84: an entry's answers closed the windows of peers that the wallet could not reach |
| [t85-relayed-claim-shortened-first-round](t85-relayed-claim-shortened-first-round.md) | T85: a relayed claim made a distant *down* peer late |
| [t86-down-peer-late-after-one-loss](t86-down-peer-late-after-one-loss.md) | T86: one lost datagram made a heavier *down* peer late, under load or after a restart |
| [t87-late-pending-mark-caused-refusal](t87-late-pending-mark-caused-refusal.md) | T87: a late pending mark made a sync refuse for one paused peer |
| [t88-starved-down-peer-was-late](t88-starved-down-peer-was-late.md) | T88: under load, a heavier *down* peer without CPU time was late |
| [t89-failed-udp-made-heavier-peer-late](t89-failed-udp-made-heavier-peer-late.md) | T89: a phone whose UDP failed took a heavier marked peer for late |
| [t100-heard-machines-are-forgotten](t100-heard-machines-are-forgotten.md) | T100, T101: a call forgot a heavier machine that it had heard |
| [t102-entry-answers-for-earlier-tip](t102-entry-answers-for-earlier-tip.md) | T102: a confirmation ignored an entry machine that had left the verified tip |
| [t104-outage-during-a-sync](t104-outage-during-a-sync.md) | T104, W140: an outage during a sync (open) |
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
| [w61-slow-write-permits-second-payment](w61-slow-write-permits-second-payment.md) | W61: a first attempt fails after a slow write, and is mined |
| [w62-cancellation-permits-second-payment](w62-cancellation-permits-second-payment.md) | W62: a cancelled first attempt raises an error, and is mined |
| [w63-withdrawal-in-other-tab](w63-withdrawal-in-other-tab.md) | W63: a tab transmits a send that another tab has withdrawn |
| [w64-cancelled-send-lost-on-full-disk](w64-cancelled-send-lost-on-full-disk.md) | W64: a send that is cancelled on a full disk is lost silently |
| [w60-websocket-wallet-cannot-complain](w60-websocket-wallet-cannot-complain.md) | W60: a WebSocket wallet could not complain |
| [w65-restored-state-unreported](w65-restored-state-unreported.md) | W65, K9: a restored or deleted state gives no `state_recovery` |
| [w66-notices-lost-by-kill-or-eviction](w66-notices-lost-by-kill-or-eviction.md) | W66, K10: a kill or an eviction loses a notice |
| [w67-repeated-payment](w67-repeated-payment.md) | W67: one hostile peer lowered the count of a repeated payment |
| [w68-false-not-found](w68-false-not-found.md) | W68: five denials gave `not_found` while three peers had not answered |
| [w71-entry-only-firewall](w71-entry-only-firewall.md) | W71 (open), W105: a wallet that reaches only an entry's host refuses, and a fix of that hid a heavier machine |
| [w72-old-list-removes-entries](w72-old-list-removes-entries.md) | W72: a list of 0.4.0 removed a wallet's entries |
| [w73-websocket-wallet-misses-list](w73-websocket-wallet-misses-list.md) | W73: a WebSocket wallet got a new list late or never |
| [w74-filtering-proxy-taken-for-portal](w74-filtering-proxy-taken-for-portal.md) | W74: a filtering proxy was taken for a captive portal |
| [w75-udp-answer-prevents-fallback](w75-udp-answer-prevents-fallback.md) | W75: an answer by UDP prevented the fallback to the WebSocket |
| [w76-hidden-tab-stays-with-dead-entry](w76-hidden-tab-stays-with-dead-entry.md) | W76: a hidden tab stayed with a dead entry |
| [w77-cookies-block-entry](w77-cookies-block-entry.md) | W77: a site's cookies blocked its entry |
| [w78-frozen-tab-blocks-others](w78-frozen-tab-blocks-others.md) | W78: a tab that is frozen during a write blocks the others |
| [w79-python-exit-and-main-thread](w79-python-exit-and-main-thread.md) | W79: Python does not exit beside a follower, and calls fail after the main thread |
| [w80-fork-inherits-watchlist-lock](w80-fork-inherits-watchlist-lock.md) | W80: a forked child deadlocks on the watchlist |
| [w81-state-recovery-reported-twice](w81-state-recovery-reported-twice.md) | W81: one corruption gives `state_recovery` twice |
| [w82-follower-stops-polling](w82-follower-stops-polling.md) | W82: a follower noticed the end of an outage minutes late |
| [w83-npm-package-lacks-calls](w83-npm-package-lacks-calls.md) | W83: the npm package lacks two calls, and its dependency |
| [w84-node-aborts-slow-connect](w84-node-aborts-slow-connect.md) | W84: Node never reaches a distant entry with two address families |
| [w85-send-stays-with-websocket-entry](w85-send-stays-with-websocket-entry.md) | W85: after one call behind a firewall, sends went to one entry |
| [w86-lookups-in-sequence](w86-lookups-in-sequence.md) | W86, W121: slow lookups ran in sequence, and a refusal named healthy peers |
| [w88-follower-waits-in-each-sync](w88-follower-waits-in-each-sync.md) | W88: one peer without TCP delayed each sync of a follower by 8 s |
| [w89-false-recovery-after-slow-write](w89-false-recovery-after-slow-write.md) | W89: an aborted send with a slow write gave a false `stateRecovery` |
| [w90-slow-write-loses-cancelled-send](w90-slow-write-loses-cancelled-send.md) | W90, W91: a slow write lost a cancelled send, or failed a verified sync |
| [w92-entry-decides-confirmations-and-lists](w92-entry-decides-confirmations-and-lists.md) | W92 to W94: a listed entry changed a payment's status, withheld a list, or delayed every sync |
| [w95-entries-delay-or-divert-polls](w95-entries-delay-or-divert-polls.md) | W95, W96: dead entries delayed a follower, and a stale machine sent its polls to the peers |
| [w125-state-error-and-notice-for-one-send](w125-state-error-and-notice-for-one-send.md) | W125: a cancelled first attempt both permits another payment and asks for its repeat |
| [w126-restore-withdraws-resumed-send](w126-restore-withdraws-resumed-send.md) | W126: a restored state withdraws a resumed send again (open) |
| [w141-corrupt-state-ignores-lock-file](w141-corrupt-state-ignores-lock-file.md) | W141: a corrupt state of 0.4.0 lost the withdrawals in its lock file |
| [w142-websocket-sync-misses-new-block](w142-websocket-sync-misses-new-block.md) | W142: a WebSocket sync refused if the monitors were one block ahead of its claims |
| [w127-websocket-send-stays-pending](w127-websocket-send-stays-pending.md) | W127: a WebSocket wallet shows a lost send as pending |
| [w97-lock-file-revives-withdrawal](w97-lock-file-revives-withdrawal.md) | W97: the lock file of 0.4.0 revives a resumed withdrawal (partly open) |
| [w101-websocket-wallet-verifies-lighter-side](w101-websocket-wallet-verifies-lighter-side.md) | W101, W104: a WebSocket hid the heavier side of a partition |
| [w102-confirm-panics-at-leading-entry](w102-confirm-panics-at-leading-entry.md) | W102: a confirmation panicked if the entry led the peers |
| [w103-list-locks-out-websocket-wallets](w103-list-locks-out-websocket-wallets.md) | W103: one list with a wrong WebSocket entry locked browsers out |
| [w106-websocket-late-during-upgrade](w106-websocket-late-during-upgrade.md) | W106: a distant WebSocket entry was late during its upgrade |
| [w107-websocket-wins-after-outage](w107-websocket-wins-after-outage.md) | W107, W110: after an outage, a WebSocket entry replaced reachable peers |
| [w108-idle-after-outage](w108-idle-after-outage.md) | W108 (open): a sync sends nothing after an outage that follows its first reply |
| [w109-lookup-after-restart](w109-lookup-after-restart.md) | W109: a heard entry was late during its lookup after a restart |
| [w111-superseded-list-from-entry](w111-superseded-list-from-entry.md) | W111: a WebSocket wallet took a superseded list although an entry had named the newer one |
| [w120-large-state-in-chromium](w120-large-state-in-chromium.md) | W120: in Chromium, a state of over 64 KiB was unreadable |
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
| [n48-inbound-proof](n48-inbound-proof.md) | N48 and K4: a node stayed ready on a lighter fork |
| [n49-restored-miner-without-peers](n49-restored-miner-without-peers.md) | N49 (K1): a restored miner reversed a stable payment |
| [n50-unready-miner-overtakes](n50-unready-miner-overtakes.md) | N50: a miner overtook the heavier chain that it was downloading |
| [n51-refused-directory-flush](n51-refused-directory-flush.md) | N51, K14: a refused flush of the directory counted as done |
| [n52-old-pool-on-new-network](n52-old-pool-on-new-network.md) | N52, K12: a pool of release 0.4.0 was mined on another network |
| [n53-dead-peers-displace-blocking-mark](n53-dead-peers-displace-blocking-mark.md) | N53: dead peers displace the mark of a peer that blocks syncs |
| [n54-ipv4-monitors-mark-dual-stack-peers](n54-ipv4-monitors-mark-dual-stack-peers.md) | N54: monitors without IPv6 mark every dual-stack peer |
| [n55-monitor-attests-stale-tip](n55-monitor-attests-stale-tip.md) | N55: monitors that lose TCP attest a stale tip |
| [n56-reorg-of-shared-payments](n56-reorg-of-shared-payments.md) | N56: a reorg of payments that both chains hold stopped commits |
| [n57-start-during-clock-step](n57-start-during-clock-step.md) | N57 (K19): a miner that started during a step of all clocks stopped the network |
| [n58-dead-node-stops-miner](n58-dead-node-stops-miner.md) | N58 (K20): one dead or delisted node held a miner |
| [n59-reservation-stops-miner](n59-reservation-stops-miner.md) | N59, K21: a restored pool's reservation took the space for its blocks |
| [n60-outage-restarts-fork](n60-outage-restarts-fork.md) | N60: each outage restarted a fork's download |
| [n61-polls-exceed-outbound-limit](n61-polls-exceed-outbound-limit.md) | N61: a node kept up to 29 outbound peers |
| [n62-repair-memory](n62-repair-memory.md) | N62: a repair during a catch-up exceeded the stated memory |
| [n63-slow-source](n63-slow-source.md) | N63: one slow source doubled a short catch-up |
| [n64-shared-step-confirms-clock](n64-shared-step-confirms-clock.md) | N64: a step that the seeds had shared confirmed a wrong clock for an hour |
| [n65-disk-stall-silences-node](n65-disk-stall-silences-node.md) | N65, N66: a stalled disk silenced the honest peer, and a lighter fork won |
| [n67-failed-repair-stops-node](n67-failed-repair-stops-node.md) | N67: a repair that could not be written stopped the node |
| [n68-trusted-tip-releases-no-miner](n68-trusted-tip-releases-no-miner.md) | N68: `trusted_tip` did not release a miner |
| [n69-slow-stop](n69-slow-stop.md) | N69: SIGTERM had no deadline |
| [n70-reserved-file-loses-replaced-transactions](n70-reserved-file-loses-replaced-transactions.md) | N70: on a nearly full disk, a stop or a restart lost the transactions of replaced blocks |
| [n71-stalled-peers-stop-miner](n71-stalled-peers-stop-miner.md) | N71: a download that its peers could never finish stopped a miner for ever |
| [n72-claim-wait-used-up](n72-claim-wait-used-up.md) | N72: a stopped miner resumed before the proof of a finished download |
| [n73-reserved-file-and-journal-lose-transactions](n73-reserved-file-and-journal-lose-transactions.md) | N73: five ways to lose the transactions of replaced blocks or of wallets |
| [n74-forks-exceed-memory](n74-forks-exceed-memory.md) | N74: concurrent forks exceeded the stated memory |
| [n75-posts-take-all-threads](n75-posts-take-all-threads.md) | N75: a backlog of POSTs stopped a node's blocks |
| [n76-reorg-overtakes-repair](n76-reorg-overtakes-repair.md) | N76: a reorg dropped the transactions of an intact segment |
| [n77-restored-miner-misses-machines](n77-restored-miner-misses-machines.md) | N77: a restored miner did not await three kinds of machines |
| [n78-lead-change-ends-header-sharing](n78-lead-change-ends-header-sharing.md) | N78: after a change of the lead, a downloading peer shared no headers |
| [n79-bodies-starve-fork-headers](n79-bodies-starve-fork-headers.md) | N79: a fork's bodies delayed its later headers |
| [n80-fork-that-nearly-fits](n80-fork-that-nearly-fits.md) | N80: a fork that nearly fitted on the disk stopped the node |
| [n81-reorg-without-space-for-repair](n81-reorg-without-space-for-repair.md) | N81: a reorg overtakes a repair that has no disk space |
| [n82-dead-node-stops-returning-miner](n82-dead-node-stops-returning-miner.md) | N82: one dead node stops a miner that returns from an outage |
| [n83-headers-alone-stop-miner](n83-headers-alone-stop-miner.md) | N83: the headers of a heavier fork stopped a miner for hours |
| [l1-lasting-collapse](l1-lasting-collapse.md) | L1 and L2: a collapse outlasts its cause |
| [l1-traffic-budget](l1-traffic-budget.md) | L1: only its deadline bounded a call's traffic |
| [l3-false-overload-marks](l3-false-overload-marks.md) | L3: anyone can make a node mark an overload |
| [l4-honest-peers-named-as-stalled](l4-honest-peers-named-as-stalled.md) | L4: a congested sync names honest peers as stalled |
| [l5-no-udp-and-one-family](l5-no-udp-and-one-family.md) | L5: no sync on a network without UDP and IPv6 |
| [l6-known-tip-exhausts-budget](l6-known-tip-exhausts-budget.md) | L6: the wait for a known tip uses up the traffic budget |
| [l7-own-failure-names-peers](l7-own-failure-names-peers.md) | L7: the phone's own failure names honest peers as stalled |
| [l9-honest-peers-named-as-stalled](l9-honest-peers-named-as-stalled.md) | L9, K18: honest peers in `stalled_peers` |
| [l10-direct-requests-collapse-peers](l10-direct-requests-collapse-peers.md) | L10: one restart, tie or reorg collapsed the peers |
| [l11-new-list-collapses-network](l11-new-list-collapses-network.md) | L11: publishing a list collapsed the network |
| [l12-sync-stops-sending](l12-sync-stops-sending.md) | L12: a sync stopped sending when all peers were marked |
| [l13-drains-halve-capacity](l13-drains-halve-capacity.md) | L13: two drains give healthy peers marks of 10 minutes |
| [l19-crash-collapses-peers-behind-entries](l19-crash-collapses-peers-behind-entries.md) | L19: a crash or a drain of one peer overloaded the peers behind entries |
| [l20-dead-entry-hides-next-ticket](l20-dead-entry-hides-next-ticket.md) | L20: a sync whose entry died during its wait did not report its next ticket |
| [l16-slow-recovery-after-faults](l16-slow-recovery-after-faults.md) | L16: slow recovery after overlapping faults (open) |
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
| [o34-backup-of-damaged-log](o34-backup-of-damaged-log.md) | O34: `backup` certified a damaged log |
| [o35-root-follows-links](o35-root-follows-links.md) | O35: the service user directed root's `backup` and `restore` |
| [o36-copies-widen-modes](o36-copies-widen-modes.md) | O36: a copy of the private key became readable by all |
| [o37-downgrade-forgets-list](o37-downgrade-forgets-list.md) | O37: a downgraded node forgot its signed list |
| [o38-rolling-restart-ends-attestation](o38-rolling-restart-ends-attestation.md) | O38: the documented rolling restart ends all attestations |
| [o39-restored-key-stays-roots](o39-restored-key-stays-roots.md) | O39: a repeated `restore` left the key to root |
| [o40-unreadable-log-blocks-restore](o40-unreadable-log-blocks-restore.md) | O40: an unreadable log prevented its own restore |
| [o41-failed-start-hides-changed-key](o41-failed-start-hides-changed-key.md) | O41: a failed start hid a changed key |
| [o42-path-not-utf-8](o42-path-not-utf-8.md) | O42: four commands panicked on a path that is not UTF-8 |
| [o43-key-path-resolved](o43-key-path-resolved.md) | O43: `backup` failed after an update of the key's secret |
| [o44-manual-and-tools](o44-manual-and-tools.md) | O44, O45, O46: the manual's steps failed, a check was slow, and a page hid dead entries |
| [o47-example-wallet](o47-example-wallet.md) | O47: the example wallet showed stale results |
| [o48-admission-reads-host-usage](o48-admission-reads-host-usage.md) | O48: admission measured the host's cores, and `deploy/` disagreed with Kubernetes and nginx |
| [o49-damaged-key-passes](o49-damaged-key-passes.md) | O49: a key file with a flipped bit passed every check |
| [o50-restore-from-running-node](o50-restore-from-running-node.md) | O50: a restore from a running node's directory installed a corrupt store |
| [o51-edit-drops-monitors](o51-edit-drops-monitors.md) | O51: an edit of the list dropped the network file's monitors |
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
| [casts-on-32-bit-platforms](casts-on-32-bit-platforms.md) | Two casts of heights on 32-bit platforms |
| [k11-crash-loses-accepted-transactions](k11-crash-loses-accepted-transactions.md) | K11: a crash lost the accepted transactions |
| [k13-cut-log-and-unknown-network](k13-cut-log-and-unknown-network.md) | K13: a copy with a cut log, and a directory of unknown network |
| [k16-silent-damage-found-late](k16-silent-damage-found-late.md) | K16: silent damage is found only by the next scrub |
| [k17-false-retry-time](k17-false-retry-time.md) | K17: `retry_after_ms` was a hostile entry's 900 s |
| [k18-honest-peers-get-long-marks](k18-honest-peers-get-long-marks.md) | K18: honest peers get marks of 10 minutes |
| [k20-names-deadlock-joint-start](k20-names-deadlock-joint-start.md) | K20: over 32 health-gated names deadlocked a joint start |
| [k24-fork-fills-disk](k24-fork-fills-disk.md) | K24: a heavier fork that did not fit stopped the node (partly fixed) |
| [k25-monitors-as-a-trusted-majority](k25-monitors-as-a-trusted-majority.md) | K25: what control of the monitors gives |
| [k26-evasions-of-marks](k26-evasions-of-marks.md) | K26: further evasions of marks |
| [k27-any-certificate](k27-any-certificate.md) | K27: `wss://` accepts any certificate, and the manual did not say so |
| [k30-colluding-outbound-peers](k30-colluding-outbound-peers.md) | K30: two colluding outbound peers held each block for 10 s |
| [k36-unresolved-name-blocks-syncs](k36-unresolved-name-blocks-syncs.md) | K36, T79: a name without a complete answer blocks the syncs that draw it (open) |
| [k5-k6-unreached-machines](k5-k6-unreached-machines.md) | K5, K6: an honest machine that the wallet never reaches |
| [k28-entry-memory-and-authentication](k28-entry-memory-and-authentication.md) | K28: the public listener's memory, and five doubts about authentication |
| [k43-unexplained-wrong-tips](k43-unexplained-wrong-tips.md) | K43: four wrong tips under an overload were never explained |
| [k44-unproved-window-fix](k44-unproved-window-fix.md) | K44: the window rule under a reported load was not proved on real processes |
| [k45-audit-guessed-streams](k45-audit-guessed-streams.md) | K45: the second checker guessed what a stream carried |
| [p108-unready-peer-in-unattested-sync](p108-unready-peer-in-unattested-sync.md) | P108: an unattested sync verified although a drawn peer was catching up |
| [repeated-and-stale-sends-in-results](repeated-and-stale-sends-in-results.md) | Repeated and stale sends in results, and two faults of the state file |
| [flaky-unattested-partition](flaky-unattested-partition.md) | A partition's test required a check that its syncs do not need |
| [flaky-dead-marked-peer](flaky-dead-marked-peer.md) | The checker required a whole window for a dead peer that was not drawn |
| [flaky-fourth-step-of-hellos](flaky-fourth-step-of-hellos.md) | A test's table of limits lacked the fourth step of hellos |
| [flaky-unrecorded-claim-of-a-new-peer](flaky-unrecorded-claim-of-a-new-peer.md) | The load's recorder missed the relayed claim of a newly listed peer |
| [l15-missing-monitor](l15-missing-monitor.md) | L15: a missing monitor doubled a sync's bytes, and moved downloads to the peers |
| [l50-reorg-after-hello](l50-reorg-after-hello.md) | L50: a reorg after the entry's hello reply cost two round trips |
| [l30-l34-gaps-under-single-events](l30-l34-gaps-under-single-events.md) | L30 to L34: gaps that single events and further seeds show (open) |
| [l30-relay-without-a-recent-reply](l30-relay-without-a-recent-reply.md) | L30, L31: a relay marked no claim as pending at the start of a surge |
| [l34-delisted-peer-is-not-relayed](l34-delisted-peer-is-not-relayed.md) | L34: a list that removed a peer sent every old wallet to it |
| [l17-retry-loses-ticket](l17-retry-loses-ticket.md) | L17: a retry lost its ticket if the entry's name had several machines |
| [l51-list-reaches-entries-late](l51-list-reaches-entries-late.md) | L51: entries and monitors got a new list seconds after the peers |
| [l55-list-connections-collapse-entries](l55-list-connections-collapse-entries.md) | L55: the connections for a new list collapsed the entries |
| [l40-deferral-avalanche](l40-deferral-avalanche.md) | L40: deferred tickets caused more deferrals, on all nodes |
| [l41-calendar-booked-twice](l41-calendar-booked-twice.md) | L41: a node forgot its calendar during a surge, and booked it again |
| [w70-unready-entry-keeps-websockets](w70-unready-entry-keeps-websockets.md) | W70, the node's part: an unready entry machine kept its WebSocket wallets |
| [c8-links-exhaust-descriptors](c8-links-exhaust-descriptors.md) | C8: a scenario of 100 nodes with `link` ran out of descriptors |
| [o53-parent-owner-redirects-root](o53-parent-owner-redirects-root.md) | O53: the owner of a data directory's parent directed root's commands |
| [o54-refused-ring-writes](o54-refused-ring-writes.md) | O54: a ring whose writes all failed counted as working |
| [o55-renamed-directory-redirects-root](o55-renamed-directory-redirects-root.md) | O55 (open): a user can exchange directories that root has put below that user's |
| [o56-path-leads-to-another-user](o56-path-leads-to-another-user.md) | O56: a user's link led root's commands to another user's directory, or to root's backup |
| [o57-sigterm-cuts-websocket-sync](o57-sigterm-cuts-websocket-sync.md) | O57: an entry cut a slow WebSocket sync 1.5 s after SIGTERM |
