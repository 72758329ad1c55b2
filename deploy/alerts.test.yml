# promtool test rules deploy/alerts.test.yml
# The node's `alerts` test adds one case for each problem code.
rule_files: [alerts.yml]
tests:
  - name: a healthy node raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="superblock"}', values: 1x180 }
      - { series: superblock_ready, values: 1x180 }
      - { series: superblock_tip_work, values: 100+16x180 }
      - { series: 'superblock_datagrams_total{outcome="claim"}', values: 0+6000x180 }
      - { series: 'superblock_datagrams_total{outcome="dropped"}', values: 0x180 }
      - { series: superblock_repairs_total, values: 0x180 }
      - { series: 'superblock_problem{code="clock_skew"}', values: 0x180 }
    promql_expr_test:
      - { expr: "count_over_time(ALERTS[3h])", eval_time: 3h, exp_samples: [] }

  - name: each symptom raises its alert, except the unreadiness of a draining node
    interval: 1m
    input_series:
      - { series: 'up{job="superblock",instance="dead"}', values: 0x40 }
      - { series: 'superblock_ready{instance="flapping"}', values: 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0x20 }
      - { series: 'superblock_ready{instance="draining"}', values: 0x40 }
      - { series: 'superblock_problem{instance="draining",code="draining"}', values: 1x40 }
      - { series: 'superblock_tip_work{instance="idle"}', values: 100x40 }
      - { series: 'superblock_repairs_total{instance="repaired"}', values: 0x20 1x20 }
      - { series: 'superblock_datagrams_total{instance="udp",outcome="dropped"}', values: 0+600x40 }
      - { series: 'superblock_refused_connections_total{instance="tcp",reason="overload"}', values: 0+600x40 }
    promql_expr_test:
      - expr: sum by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="SuperblockDown",instance="dead"}', value: 1 }
          - { labels: '{alertname="SuperblockNotReady",instance="flapping"}', value: 1 }
          - { labels: '{alertname="SuperblockTipNotAdvancing",instance="idle"}', value: 1 }
          - { labels: '{alertname="SuperblockRepairedHistory",instance="repaired"}', value: 1 }
          - { labels: '{alertname="SuperblockOverloaded",instance="udp"}', value: 1 }
          - { labels: '{alertname="SuperblockOverloaded",instance="tcp"}', value: 1 }
