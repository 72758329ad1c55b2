# Prometheus alert rules. They expect the nodes' /metrics under the job name `superblock`.
# docs/operations.md lists each problem's cause and action.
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

      - alert: SuperblockNotCaughtUp
        expr: superblock_problem{code=~"no_peers|below_minimum_work|connecting|catching_up|unconfirmed_tip"} == 1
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
          or sum without (reason) (rate(superblock_refused_connections_total{reason=~"overload|evicted"}[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} drops requests: it is flooded, or needs more cores or a replica." }
