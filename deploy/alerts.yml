# Prometheus alert rules. They expect the nodes' /metrics under the job name `superblock`.
# docs/operations.md lists each problem's cause and action, and "Scale with entries" answers an overload.
groups:
  - name: superblock
    rules:
      - alert: SuperblockDown
        expr: up{job="superblock"} == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} does not serve its metrics." }

      - alert: SuperblockFault
        expr: superblock_problem{code=~"chain_stalled|corrupt_history|clock_skew|future_tip|behind_peers"} == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} reports {{ $labels.code }}." }

      # An expired readiness lease, as after a pause, is a `chain_stalled` that ends between two scrapes.
      - alert: SuperblockPastFault
        expr: >
          increase(superblock_problem_reports_total{code=~"chain_stalled|behind_peers"}[15m]) > 0
          unless superblock_problem == 1
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} reported {{ $labels.code }} in the last 15 minutes." }

      - alert: SuperblockNotCaughtUp
        expr: superblock_problem{code=~"no_peers|below_minimum_work|connecting|catching_up|unheard_peers|unconfirmed_tip"} == 1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} reports {{ $labels.code }}." }

      - alert: SuperblockWarning
        expr: superblock_problem{code=~"disk_full|maintenance_failed|future_blocks|heavier_claims|log_blocked|identity_changed|reload_failed"} == 1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} reports {{ $labels.code }}." }

      - alert: SuperblockLeftDraining
        expr: superblock_problem{code="draining"} == 1
        for: 2h
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} reports {{ $labels.code }}." }

      # Also covers a node whose reason, or readiness, keeps changing.
      - alert: SuperblockNotReady
        expr: avg_over_time(superblock_ready[10m]) < 0.5 unless ignoring(code) superblock_problem{code="draining"} == 1
        for: 10m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} is mostly not ready." }

      # 30 block intervals of the default network.
      - alert: SuperblockTipNotAdvancing
        expr: changes(superblock_tip_work[30m]) == 0 and superblock_tip_work offset 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has had no new block for 30 minutes." }

      - alert: SuperblockRepairedHistory
        expr: increase(superblock_repairs_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} repaired stored blocks: check its disk." }

      # Under a flood from few addresses, the dropped requests are the flood's own.
      - alert: SuperblockOverloaded
        expr: >
          sum without (outcome) (rate(superblock_datagrams_total{outcome="dropped"}[5m])) > 1
          or rate(superblock_kernel_dropped_datagrams_total[5m]) > 1
          or rate(superblock_kernel_dropped_connections_total[5m]) > 1
          or sum without (reason) (rate(superblock_refused_connections_total{reason=~"overload|evicted"}[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} drops requests: it is flooded, or the network needs more entry machines." }

      # A flooding source waits longest, so a flood fires this too.
      - alert: SuperblockWalletsWait
        expr: avg_over_time(superblock_admission_wait_seconds[5m]) > 2
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} makes wallets wait: it is flooded, or the network needs more entry machines." }

      - alert: SuperblockWaitsForDisk
        expr: rate(superblock_disk_waits_total[5m]) > 1
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} reads the chain from the disk: it needs more memory." }

      - alert: SuperblockNoSegmentationOffload
        expr: rate(superblock_unsegmented_replies_total[5m]) > 100
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has a route that refuses UDP segmentation offload, which costs CPU time." }

      - alert: SuperblockPoolFull
        expr: superblock_pool_shared_bytes >= 0.9 * superblock_pool_shared_limit_bytes
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has a full transaction pool: it is flooded, or nobody mines." }

      - alert: SuperblockCannotRelay
        expr: superblock_relay_unresponsive_peers > superblock_relay_peers / 2
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} gets no claim from most listed peers: check its outbound UDP." }

      - alert: SuperblockNotRelayed
        expr: >
          rate(superblock_relay_served_requests_total[5m]) == 0
          and superblock_listed == 1 and superblock_relay_peers > 0
          unless superblock_relay_is_entry == 1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has no relay link from any peer: check its inbound UDP and its listed address." }

      # Every node sees the same dead peer, so this is one alert per job.
      - alert: SuperblockListedPeerUnresponsive
        expr: max by (job) (superblock_relay_unresponsive_peers <= superblock_relay_peers / 2) > 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} listed peers do not answer by UDP. The status pages name them." }

      # Every node sees the same dead monitor too.
      - alert: SuperblockMonitorUnresponsive
        expr: >
          max by (job) (superblock_relay_unresponsive_monitors
          unless superblock_relay_unresponsive_peers > superblock_relay_peers / 2) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} listed monitors do not answer by UDP. The status pages name them." }

      - alert: SuperblockMonitorNotReady
        expr: avg_over_time(superblock_monitor_ready[5m]) < 0.5
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not attest: its node is not ready, or it hears at most half of the peers." }

      # This needs the metrics of every monitor, and of one peer or entry for their number.
      - alert: SuperblockUnattested
        expr: >
          2 * (sum by (job) (superblock_monitor_ready) or 0 * max by (job) (superblock_relay_monitors))
          <= (max by (job) (superblock_relay_monitors) > 0)
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "Most monitors are not ready, so each wallet that draws a silent peer refuses." }

      - alert: SuperblockFaultyPeer
        expr: count by (job, peer) (superblock_monitor_mark{status="faulty"})
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} monitors mark the peer {{ $labels.peer }} as faulty." }

      - alert: SuperblockPeerDown
        expr: count by (job, peer) (superblock_monitor_mark{status="down"})
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} monitors mark the peer {{ $labels.peer }} as down." }

      # A wallet leaves out at most two fifths of the list.
      - alert: SuperblockManyPeersFail
        expr: sum without (peer, status, cause) (superblock_monitor_mark) > superblock_monitor_listed_peers / 3
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} sees {{ $value }} failing peers, over a third of the list." }

      - alert: SuperblockInvalidClaims
        expr: increase(superblock_relay_invalid_claims_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} gets claims that do not verify: a listed address has another key." }

      - alert: SuperblockRemovedFromList
        expr: superblock_listed == 0 and max_over_time(superblock_listed[6h]) == 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is no longer in the list that wallets use." }

      - alert: SuperblockOldPeerList
        expr: superblock_peer_list_version < on (job) group_left max by (job) (superblock_peer_list_version)
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} lacks the newest signed list: check its network file's publisher." }

      - alert: SuperblockBansPeers
        expr: increase(superblock_peer_penalties_total[1h]) > 3
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} keeps getting invalid data from peers, which its log names." }

      - alert: SuperblockDeepReorg
        expr: >
          increase(superblock_reorg_depth_count[1h])
          > ignoring (le) increase(superblock_reorg_depth_bucket{le="16.0"}[1h]) + 0.5
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} replaced more than 16 blocks, so confirmed payments may be orphaned." }
