# promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]

tests:
  - name: a lost quorum of a range blames the stores, not capture
    interval: 1m
    input_series:
      - &oracle {series: 'rangefeed_control_oracle{instance="c1"}', values: 1+0x40}
      - {series: 'rangefeed_control_resolved_age_seconds{instance="c1"}', values: 0+60x40}
      - {series: 'rangefeed_control_leaderless_ranges{instance="c1"}', values: 3+0x40}
      - {series: 'rangefeed_control_under_replicated_ranges{instance="c1"}', values: 9+0x40}
      - {series: 'rangefeed_capture_checkpoint_timestamp_seconds{instance="f1"}', values: 0+0x40}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="RangefeedCheckpointStuck"}', value: 1}
          - {labels: '{alertname="RangefeedRangesLeaderless"}', value: 1}
          - {labels: '{alertname="RangefeedRangesUnderReplicated"}', value: 1}

  - name: a wait for a witness is critical, unless it is that of an ordinary restart
    interval: 30s
    input_series:
      - {series: 'rangefeed_control_waiting_replicas{instance="c1", store="3"}', values: 12+0x10}
      - {series: 'rangefeed_control_waiting_replicas{instance="c1", store="4"}', values: _x9 900 900}
    promql_expr_test:
      - expr: count by (store) (ALERTS{alertname="RangefeedStoreAwaited", alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{store="3"}', value: 1}

  - name: disks that other files have filled, and a shard without a node
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_control_store_short_of_room{instance="c1", store="1"}', values: 1+0x15}
      - {series: 'rangefeed_control_store_full{instance="c1", store="1"}', values: 1+0x15}
      - {series: 'rangefeed_control_store_short_of_room{instance="c1", store="2"}', values: 1+0x15}
      - {series: 'rangefeed_control_store_full{instance="c1", store="2"}', values: 0+0x15}
      - {series: 'rangefeed_control_captures_up{instance="c1"}', values: 2+0x15}
      - {series: 'rangefeed_control_capture_has_all_keys{instance="c1"}', values: 0+0x15}
    promql_expr_test:
      - expr: count by (alertname, store) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RangefeedStoreFull",store="1"}', value: 1}
          - {labels: '{alertname="RangefeedStoreShortOfRoom",store="2"}', value: 1}
          - {labels: '{alertname="RangefeedShardMissing"}', value: 1}

  - name: stores that are up, and damaged or cut off from their peers
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_control_store_damaged{instance="c1", store="1"}', values: 1+0x6 stale 1+0x7}
      - {series: 'rangefeed_control_store_damaged{instance="c1", store="2"}', values: 0+0x12 1 0 0}
      - {series: 'rangefeed_control_store_isolated{instance="c1", store="3"}', values: 1+0x15}
    promql_expr_test:
      - expr: count by (alertname, store) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RangefeedStoreDamaged",store="1"}', value: 1}
          - {labels: '{alertname="RangefeedStoreIsolated",store="3"}', value: 1}

  - name: a store that keeps restarting, one that restarts twice, and one that stays slow
    interval: 1m
    input_series:
      - *oracle
      - {series: 'process_start_time_seconds{job="rangefeed",instance="s1"}', values: 0 60 stale 180 240 stale 360+60x9}
      - {series: 'process_start_time_seconds{job="rangefeed",instance="s2"}', values: 0 0 120 180+0x12}
      - {series: 'rangefeed_control_stores{instance="c1",state="slow"}', values: 1+0x6 0 1+0x7}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="RangefeedNodeRestarting",instance="s1"}', value: 1}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RangefeedNodeRestarting",instance="s1"}', value: 1}
          - {labels: '{alertname="RangefeedStoreSlow"}', value: 1}

  - name: a rack that is cut off from the others is emptied, and its stores then have no peers to miss
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_control_store_isolated{instance="c1", store="3"}', values: 1 0+0x39}
      - {series: 'rangefeed_control_ranges_sharing_racks{instance="c1"}', values: 0 21+0x39}
    promql_expr_test:
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="RangefeedRangesSharingRacks"}', value: 1}

  - name: a zone cannot be lost while repair is paused, and then another is down, which says all
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_control_zone_loss_survived{instance="c1", zone="a"}', values: 0+0x39}
      - {series: 'rangefeed_control_zone_loss_survived{instance="c1", zone="b"}', values: 1+0x39}
      - {series: 'rangefeed_control_zone_down{instance="c1", zone="b"}', values: 0+0x33 1+0x5}
      - {series: 'rangefeed_control_repair_paused{instance="c1"}', values: 1+0x33 0+0x5}
    promql_expr_test:
      - expr: count by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 32m
        exp_samples:
          - {labels: '{alertname="RangefeedZoneLossNotSurvived",zone="a"}', value: 1}
          - {labels: '{alertname="RangefeedRepairPaused"}', value: 1}
      - expr: count by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 37m
        exp_samples:
          - {labels: '{alertname="RangefeedZoneDown",zone="b"}', value: 1}

  - name: a range with keys in the order of time stays hot through its splits by size
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_control_hot_range_requests_per_second{instance="c1"}', values: 3000+0x9 0 3000+0x28}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="RangefeedHotRange"}', value: 1}

  - name: one slow store delays a tenth of the changes and commits, and an idle capture node does not hide that
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_capture_checkpoint_lag_seconds_bucket{instance="a", le="0.5"}', values: 0+900x39}
      - {series: 'rangefeed_capture_checkpoint_lag_seconds_bucket{instance="a", le="1"}', values: 0+1000x39}
      - {series: 'rangefeed_capture_checkpoint_lag_seconds_bucket{instance="a", le="+Inf"}', values: 0+1000x39}
      - {series: 'rangefeed_capture_checkpoint_lag_seconds_bucket{instance="b", le="1"}', values: 0+0x39}
      - {series: 'rangefeed_capture_checkpoint_lag_seconds_bucket{instance="b", le="+Inf"}', values: 0+0x39}
      - {series: 'rangefeed_store_commit_seconds_bucket{instance="s1", le="0.5"}', values: 0+900x39}
      - {series: 'rangefeed_store_commit_seconds_bucket{instance="s1", le="1"}', values: 0+1000x39}
      - {series: 'rangefeed_store_commit_seconds_bucket{instance="s1", le="+Inf"}', values: 0+1000x39}
      - {series: 'rangefeed_control_store_stands_out{instance="c1", store="1"}', values: 1+0x39}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="RangefeedCheckpointLagHigh"}', value: 1}
          - {labels: '{alertname="RangefeedCommitsSlow"}', value: 1}
          - {labels: '{alertname="RangefeedStoreStandsOut"}', value: 1}

  - name: a control node that is cut off speaks only for itself
    interval: 1m
    input_series:
      - {series: 'rangefeed_node_ready{instance="c1"}', values: 0+0x10}
      - {series: 'rangefeed_control_oracle{instance="c1"}', values: 0+0x10}
      - {series: 'rangefeed_control_oracle{instance="c2"}', values: 1+0x10}
      - {series: 'rangefeed_control_resolved_age_seconds{instance="c1"}', values: 0+60x10}
      - {series: 'rangefeed_control_resolved_age_seconds{instance="c2"}', values: 0.5+0x10}
      - {series: 'rangefeed_control_leaderless_ranges{instance="c1"}', values: 900+0x10}
      - {series: 'rangefeed_control_leaderless_ranges{instance="c2"}', values: 0+0x10}
      - {series: 'rangefeed_control_captures_up{instance="c1"}', values: 0+0x10}
      - {series: 'rangefeed_control_captures_up{instance="c2"}', values: 2+0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="RangefeedNodeDown"}', value: 1}

  - name: control has no quorum and hears no capture node
    interval: 1m
    input_series:
      - {series: 'rangefeed_control_oracle{instance="c1"}', values: 0+0x5}
      - {series: 'rangefeed_control_captures_up{instance="c1"}', values: 0+0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="RangefeedNoOracle"}', value: 1}
          - {labels: '{alertname="RangefeedNoCapture"}', value: 1}

  - name: all of control is down, which is critical and no fault of capture
    interval: 1m
    input_series:
      - {series: 'up{job="rangefeed",instance="c1"}', values: 1 1 0+0x55}
      - {series: 'rangefeed_control_oracle{instance="c1"}', values: 1 1 stale}
      - {series: 'rangefeed_control_resolved_age_seconds{instance="c1"}', values: 0 0 stale}
      - {series: 'rangefeed_capture_checkpoint_timestamp_seconds{instance="f1"}', values: 0 60+0x55}
    promql_expr_test:
      - expr: &severities count by (alertname, severity, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="RangefeedNoControl",severity="critical"}', value: 1}
      - expr: *severities
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="RangefeedNoControl",severity="critical"}', value: 1}
          - {labels: '{alertname="RangefeedNodeDown",severity="warning",instance="c1"}', value: 1}

  - name: a broken promise alerts also while its node is being restarted
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_capture_broken_promise{instance="f1"}', values: 0 0 1 stale}
      - {series: 'rangefeed_capture_broken_promise{instance="f2"}', values: 0+0x5}
    promql_expr_test:
      - expr: *severities
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="RangefeedPromiseBroken",severity="critical",instance="f1"}', value: 1}

  - name: the oracle does not believe the clocks
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_control_clock_offset_seconds{instance="c1"}', values: 0+0x10}
      - {series: 'rangefeed_control_clock_offset_seconds{instance="c2"}', values: 600+0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="RangefeedClocksDisagree"}', value: 1}

  - name: of each pair, only the unwell one alerts
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_capture_checkpoint_timestamp_seconds{instance="f1"}', values: 0+0x20}
      - {series: 'rangefeed_capture_checkpoint_timestamp_seconds{instance="f2"}', values: 0+60x20}
      - {series: 'rangefeed_capture_feed_errors_total{instance="f1",code="broken_feed"}', values: 0+0x15 1+0x4}
      - {series: 'rangefeed_capture_feed_errors_total{instance="f2",code="bad_request"}', values: 0+1x20}
      - {series: 'rangefeed_control_consumer_lag_seconds{consumer="billing"}', values: 200000+60x20}
      - {series: 'rangefeed_control_consumer_overdue_seconds{consumer="billing"}', values: 200000+60x20}
      - {series: 'rangefeed_control_consumer_overdue_seconds{consumer="search"}', values: 1+0x20}
      - {series: 'rangefeed_control_consumer_hold_left_seconds{consumer="billing"}', values: 59200-60x20}
      - {series: 'rangefeed_control_consumer_lag_seconds{consumer="search"}', values: 1+0x20}
      - {series: 'rangefeed_control_consumer_hold_left_seconds{consumer="search"}', values: 259199+0x20}
      - {series: 'rangefeed_store_sync_seconds_bucket{instance="s1",le="0.001"}', values: 0+0x20}
      - {series: 'rangefeed_store_sync_seconds_bucket{instance="s1",le="1"}', values: 0+60x20}
      - {series: 'rangefeed_store_sync_seconds_bucket{instance="s1",le="+Inf"}', values: 0+60x20}
      - {series: 'rangefeed_store_sync_seconds_bucket{instance="s2",le="0.001"}', values: 0+60x20}
      - {series: 'rangefeed_store_sync_seconds_bucket{instance="s2",le="+Inf"}', values: 0+60x20}
      - {series: 'rangefeed_control_store_disk_free_bytes{store="1"}', values: 10+0x20}
      - {series: 'rangefeed_control_store_disk_used_bytes{store="1"}', values: 90+0x20}
      - {series: 'rangefeed_control_store_disk_free_bytes{store="2"}', values: 50+0x20}
      - {series: 'rangefeed_control_store_disk_used_bytes{store="2"}', values: 50+0x20}
      - {series: 'rangefeed_node_certificate_expiry_timestamp_seconds{instance="s1"}', values: 86400+0x20}
      - {series: 'rangefeed_node_certificate_expiry_timestamp_seconds{instance="s2"}', values: 8640000+0x20}
      - {series: 'rangefeed_node_refused_total{instance="f1",reason="limit"}', values: 0+600x20}
      - {series: 'rangefeed_node_refused_total{instance="f2",reason="limit"}', values: 0+1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="RangefeedCaptureBehind"}', value: 1}
          - {labels: '{alertname="RangefeedFeedBroken"}', value: 1}
          - {labels: '{alertname="RangefeedConsumerBehind"}', value: 1}
          - {labels: '{alertname="RangefeedHoldLapsing"}', value: 1}
          - {labels: '{alertname="RangefeedDiskSlow"}', value: 1}
          - {labels: '{alertname="RangefeedDiskFilling"}', value: 1}
          - {labels: '{alertname="RangefeedCertificateExpiring"}', value: 1}
          - {labels: '{alertname="RangefeedClientsRefused"}', value: 1}

  - name: an oracle that keeps shedding alerts, although no store sees what it sheds
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_control_admitted_timestamps_per_second{instance="c1"}', values: +Inf +Inf 5000 +Inf +Inf +Inf +Inf +Inf +Inf 5000+0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="RangefeedClusterOverloaded"}', value: 1}

  - name: lasting refusals and conflicts alert, and a burst does not
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_store_refusals_total{instance="busy",reason="queue_full"}', values: 0+6000x20}
      - {series: 'rangefeed_store_refusals_total{instance="busy",reason="too_many_locks"}', values: 0+0x20}
      - {series: 'rangefeed_store_refusals_total{instance="locked",reason="too_many_locks"}', values: 0+6000x20}
      - {series: 'rangefeed_store_refusals_total{instance="burst",reason="queue_full"}', values: 0+0x17 90000+0x2}
      - {series: 'rangefeed_store_refusals_total{instance="burst",reason="too_many_locks"}', values: 0+0x17 90000+0x2}
      - {series: 'rangefeed_store_hot_key_conflicts{instance="old-leader"}', values: 400+0x12 0+0x7}
      - {series: 'rangefeed_store_hot_key_conflicts{instance="new-leader"}', values: 0+0x12 400+0x7}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="RangefeedStoreOverloaded",instance="busy"}', value: 1}
          - {labels: '{alertname="RangefeedStoreAtLockLimit",instance="locked"}', value: 1}
          - {labels: '{alertname="RangefeedHotKey"}', value: 1}

  - name: a sink alerts if it is dead or keeps failing, and not for an outage that passed
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_control_sink_state{instance="c1",sink="failed",state="failed"}', values: 1+0x10}
      - {series: 'rangefeed_control_sink_state{instance="c1",sink="killed",state="silent"}', values: 1+0x10}
      - {series: 'rangefeed_control_sink_state{instance="c1",sink="looping",state="failed"}', values: 1 1 stale 1 1 stale 1 1 stale 1 1}
      - {series: 'rangefeed_control_sink_state{instance="c1",sink="looping",state="running"}', values: _ _ 1 stale _ 1 stale _ 1 stale _}
      - {series: 'rangefeed_control_sink_error_age_seconds{instance="c1",sink="looping"}', values: 9+0x10}
      - {series: 'rangefeed_control_sink_state{instance="c1",sink="recovered",state="running"}', values: 1+0x10}
      - {series: 'rangefeed_control_sink_error_age_seconds{instance="c1",sink="recovered"}', values: 0+60x10}
      - {series: 'rangefeed_control_sink_state{instance="c1",sink="stopped",state="stopped"}', values: 1+0x10}
      - {series: 'rangefeed_control_sink_state{instance="c1",sink="well",state="running"}', values: 1+0x10}
      - {series: 'rangefeed_control_sink_state{instance="cut-off",sink="well",state="silent"}', values: 1+0x10}
      - {series: 'rangefeed_control_sink_dead_letters{instance="c1",sink="recovered"}', values: 2+0x10}
      - {series: 'rangefeed_control_sink_dead_letters{instance="c1",sink="well"}', values: 2+0x4 0+0x5}
    promql_expr_test:
      - expr: count by (alertname, sink) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="RangefeedSinkFailing",sink="failed"}', value: 1}
          - {labels: '{alertname="RangefeedSinkFailing",sink="killed"}', value: 1}
          - {labels: '{alertname="RangefeedSinkFailing",sink="looping"}', value: 1}
          - {labels: '{alertname="RangefeedSinkDeadLetters",sink="recovered"}', value: 1}

  - name: a standby alerts once it has stopped following
    interval: 1m
    input_series:
      - *oracle
      - {series: 'rangefeed_control_standby_lag_seconds{instance="c1"}', values: 2+0x9 62+60x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname="RangefeedStandbyBehind"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="RangefeedStandbyBehind"}', value: 1}
