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
      - { series: 'superblock_problem_reports_total{code="chain_stalled"}', values: 2x180 }
      - { series: 'superblock_problem_reports_total{code="catching_up"}', values: 0+1x180 }
      - { series: superblock_kernel_dropped_datagrams_total, values: 0+1x180 }
      - { series: superblock_pool_shared_bytes, values: 80x180 }
      - { series: superblock_pool_shared_limit_bytes, values: 100x180 }
      - { series: superblock_listed, values: 1x180 }
      - { series: superblock_peer_list_version, values: 7x180 }
      - { series: superblock_relay_peers, values: 23x180 }
      - { series: superblock_relay_unresponsive_peers, values: 0x180 }
      - { series: superblock_relay_served_requests_total, values: 0+600x180 }
      - { series: superblock_reorg_depth_count, values: 0+1x180 }
      - { series: 'superblock_reorg_depth_bucket{le="16.0"}', values: 0+1x180 }
      - { series: 'superblock_listed{instance="miner"}', values: 0x180 }
      - { series: 'superblock_relay_peers{instance="miner"}', values: 24x180 }
      - { series: 'superblock_relay_served_requests_total{instance="miner"}', values: 0x180 }
      - { series: superblock_relay_monitors, values: 3x180 }
      - { series: superblock_relay_unresponsive_monitors, values: 0x180 }
      - { series: 'superblock_monitor_ready{instance="first"}', values: 1x180 }
      - { series: 'superblock_monitor_ready{instance="second"}', values: 1x180 }
      - { series: 'superblock_monitor_listed_peers{instance="first"}', values: 24x180 }
      - { series: 'superblock_relay_monitors{job="without monitors"}', values: 0x180 }
    promql_expr_test:
      - { expr: "count_over_time(ALERTS[3h])", eval_time: 3h, exp_samples: [] }

  - name: monitors and their marks raise alerts, but one restart of a peer does not
    interval: 1m
    input_series:
      - { series: 'superblock_relay_monitors{job="one left"}', values: 3x40 }
      - { series: 'superblock_relay_unresponsive_monitors{job="one left"}', values: 1x40 }
      - { series: 'superblock_monitor_ready{job="one left",instance="ready"}', values: 1x40 }
      - { series: 'superblock_monitor_ready{job="one left",instance="unready"}', values: 0x40 }
      - { series: 'superblock_relay_monitors{job="none left"}', values: 3x40 }
      - { series: 'superblock_monitor_listed_peers{job="marks"}', values: 5x40 }
      - { series: 'superblock_monitor_mark{job="marks",peer="staller",status="faulty",cause="unserved_claim"}', values: 1x40 }
      - { series: 'superblock_monitor_mark{job="marks",peer="dead",status="down",cause="silent_udp"}', values: 1x20 stale }
      - { series: 'superblock_monitor_mark{job="marks",peer="dead",status="down",cause="silent_tcp"}', values: _x20 1x20 }
      - { series: 'superblock_monitor_mark{job="marks",peer="restarted",status="down",cause="unready"}', values: _x34 1 0 }
    promql_expr_test:
      - expr: sum by (alertname, job, peer) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="SuperblockMonitorUnresponsive",job="one left"}', value: 1 }
          - { labels: '{alertname="SuperblockMonitorNotReady",job="one left"}', value: 1 }
          - { labels: '{alertname="SuperblockUnattested",job="one left"}', value: 1 }
          - { labels: '{alertname="SuperblockUnattested",job="none left"}', value: 1 }
          - { labels: '{alertname="SuperblockFaultyPeer",job="marks",peer="staller"}', value: 1 }
          - { labels: '{alertname="SuperblockPeerDown",job="marks",peer="dead"}', value: 1 }
          - { labels: '{alertname="SuperblockManyPeersFail",job="marks"}', value: 1 }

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
      - { series: 'superblock_kernel_dropped_datagrams_total{instance="kernel"}', values: 0+600x40 }
      - { series: 'superblock_problem_reports_total{instance="paused",code="chain_stalled"}', values: 0x30 1x10 }
      - { series: 'superblock_kernel_dropped_connections_total{instance="backlog"}', values: 0+600x40 }
      - { series: 'superblock_admission_wait_seconds{instance="queue"}', values: 10x40 }
      - { series: 'superblock_disk_waits_total{instance="disk"}', values: 0+600x40 }
      - { series: 'superblock_unsegmented_replies_total{instance="route"}', values: 0+9000x40 }
      - { series: 'superblock_pool_shared_bytes{instance="pool"}', values: 95x40 }
      - { series: 'superblock_pool_shared_limit_bytes{instance="pool"}', values: 100x40 }
      - { series: 'superblock_relay_peers{instance="outbound"}', values: 23x40 }
      - { series: 'superblock_relay_unresponsive_peers{instance="outbound"}', values: 23x40 }
      - { series: 'superblock_relay_peers{instance="inbound"}', values: 23x40 }
      - { series: 'superblock_relay_unresponsive_peers{instance="inbound"}', values: 1x40 }
      - { series: 'superblock_listed{instance="inbound"}', values: 1x40 }
      - { series: 'superblock_relay_served_requests_total{instance="inbound"}', values: 5x40 }
      - { series: 'superblock_relay_peers{instance="entry"}', values: 24x40 }
      - { series: 'superblock_listed{instance="entry"}', values: 1x40 }
      - { series: 'superblock_relay_is_entry{instance="entry"}', values: 1x40 }
      - { series: 'superblock_relay_served_requests_total{instance="entry"}', values: 0x40 }
      - { series: 'superblock_relay_invalid_claims_total{instance="key"}', values: 0+20x40 }
      - { series: 'superblock_listed{instance="removed"}', values: 1x20 0x20 }
      - { series: 'superblock_peer_list_version{instance="current"}', values: 8x40 }
      - { series: 'superblock_peer_list_version{instance="old"}', values: 7x40 }
      - { series: 'superblock_peer_penalties_total{instance="bans"}', values: 0+1x40 }
      - { series: 'superblock_reorg_depth_count{instance="reorg"}', values: 3x20 4x20 }
      - { series: 'superblock_reorg_depth_bucket{instance="reorg",le="16.0"}', values: 3x40 }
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
          - { labels: '{alertname="SuperblockOverloaded",instance="kernel"}', value: 1 }
          - { labels: '{alertname="SuperblockPastFault",instance="paused"}', value: 1 }
          - { labels: '{alertname="SuperblockWalletsWait",instance="queue"}', value: 1 }
          - { labels: '{alertname="SuperblockWaitsForDisk",instance="disk"}', value: 1 }
          - { labels: '{alertname="SuperblockNoSegmentationOffload",instance="route"}', value: 1 }
          - { labels: '{alertname="SuperblockPoolFull",instance="pool"}', value: 1 }
          - { labels: '{alertname="SuperblockCannotRelay",instance="outbound"}', value: 1 }
          - { labels: '{alertname="SuperblockNotRelayed",instance="inbound"}', value: 1 }
          - { labels: '{alertname="SuperblockListedPeerUnresponsive"}', value: 1 }
          - { labels: '{alertname="SuperblockInvalidClaims",instance="key"}', value: 1 }
          - { labels: '{alertname="SuperblockRemovedFromList",instance="removed"}', value: 1 }
          - { labels: '{alertname="SuperblockOldPeerList",instance="old"}', value: 1 }
          - { labels: '{alertname="SuperblockBansPeers",instance="bans"}', value: 1 }
          - { labels: '{alertname="SuperblockDeepReorg",instance="reorg"}', value: 1 }
          - { labels: '{alertname="SuperblockOverloaded",instance="backlog"}', value: 1 }
