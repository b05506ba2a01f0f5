# Every control node reports the whole cluster. The rules take the most hopeful of
# them, so that one which is cut off raises RangefeedNodeDown and nothing else.
groups:
  - name: rangefeed
    rules:
      - alert: RangefeedCheckpointStuck
        expr: min(rangefeed_control_resolved_age_seconds) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some range has not been resolved for {{ $value | humanizeDuration }}, so feeds of its keys stand still."
          runbook: docs/runbook.md#rangefeedcheckpointstuck

      # Set these two limits to your own goals. The best capture node counts: one that is behind by itself has the next alert.
      - alert: RangefeedCheckpointLagHigh
        expr: min(histogram_quantile(0.99, rate(rangefeed_capture_checkpoint_lag_seconds_bucket[5m])) >= 0) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 checkpoint lag is {{ $value | humanizeDuration }}, even on the best capture node."
          runbook: docs/runbook.md#rangefeedcheckpointlaghigh

      - alert: RangefeedCommitsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(rangefeed_store_commit_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The stores take {{ $value | humanizeDuration }} to answer a commit, at the 99th percentile."
          runbook: docs/runbook.md#rangefeedcommitsslow

      - alert: RangefeedStoreStandsOut
        expr: min by (store) (avg_over_time(rangefeed_control_store_stands_out[10m])) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.store }} is much slower than the others; `rangefeed status` says how."
          runbook: docs/runbook.md#rangefeedstorestandsout

      - alert: RangefeedCaptureBehind
        expr: |
          timestamp(rangefeed_capture_checkpoint_timestamp_seconds) - rangefeed_capture_checkpoint_timestamp_seconds > 30
          unless on () (min(rangefeed_control_resolved_age_seconds) > 10 or absent(rangefeed_control_oracle))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Capture node {{ $labels.instance }} is {{ $value | humanizeDuration }} behind, though the stores are on time."
          runbook: docs/runbook.md#rangefeedcapturebehind

      - alert: RangefeedNoCapture
        expr: max(rangefeed_control_captures_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No capture node is up, so there is no feed."
          runbook: docs/runbook.md#rangefeednocapture

      - alert: RangefeedShardMissing
        expr: max(rangefeed_control_capture_has_all_keys) == 0 and max(rangefeed_control_captures_up) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some shard has no capture node, so the feeds that need it stand still; `rangefeed status` names it."
          runbook: docs/runbook.md#rangefeedshardmissing

      - alert: RangefeedFeedBroken
        expr: increase(rangefeed_capture_feed_errors_total{code="broken_feed"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Capture node {{ $labels.instance }} ended a feed that broke a promise."
          runbook: docs/runbook.md#rangefeedfeedbroken

      # The node exits and is restarted, so it keeps the finding in a file until a person removes that.
      - alert: RangefeedPromiseBroken
        expr: max_over_time(rangefeed_capture_broken_promise[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Capture node {{ $labels.instance }} got a change that a checkpoint had ruled out, so closed intervals may be incomplete."
          runbook: docs/runbook.md#rangefeedpromisebroken

      # An hourly sink is up to an hour behind by design. Overdue is the lag beyond that.
      - alert: RangefeedConsumerBehind
        expr: min by (consumer) (rangefeed_control_consumer_overdue_seconds) > 15 * 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Consumer {{ $labels.consumer }} is {{ $value | humanizeDuration }} late with its acknowledgements."
          runbook: docs/runbook.md#rangefeedconsumerbehind

      # A sink that is restarted after each error is "running" for moments, which
      # would reset the five minutes. Its errors stay recent all along.
      - alert: RangefeedSinkFailing
        expr: |
          (count by (sink) (rangefeed_control_sink_state)
            unless count by (sink) (rangefeed_control_sink_state{state!~"retrying|failed|silent"}))
          or min by (sink) (rangefeed_control_sink_error_age_seconds) < 120
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Sink {{ $labels.sink }} has died or keeps failing; `rangefeed status` shows its last error."
          runbook: docs/runbook.md#rangefeedsinkfailing

      - alert: RangefeedSinkDeadLetters
        expr: max by (sink) (rangefeed_control_sink_dead_letters) > 0
        labels: {severity: warning}
        annotations:
          summary: "Sink {{ $labels.sink }} has {{ $value }} dead letters outstanding, so its destination is incomplete."
          runbook: docs/runbook.md#rangefeedsinkdeadletters

      - alert: RangefeedStandbyBehind
        expr: min(rangefeed_control_standby_lag_seconds > 0) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind, and a forced promotion might lose as much."
          runbook: docs/runbook.md#rangefeedstandbybehind

      - alert: RangefeedHoldLapsing
        expr: max by (consumer) (rangefeed_control_consumer_hold_left_seconds) < min by (consumer) (rangefeed_control_consumer_lag_seconds)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Consumer {{ $labels.consumer }} has used over half of its hold; after the rest it must reload from a snapshot."
          runbook: docs/runbook.md#rangefeedholdlapsing

      # Most other alerts need a control node's series, and are silent without one.
      - alert: RangefeedNoControl
        expr: absent(rangefeed_control_oracle)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No control node answers Prometheus, so most likely nothing commits and no checkpoint advances."
          runbook: docs/runbook.md#rangefeednocontrol

      - alert: RangefeedNoOracle
        expr: max(rangefeed_control_oracle) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No control node is the oracle, so nothing commits."
          runbook: docs/runbook.md#rangefeednooracle

      - alert: RangefeedClocksDisagree
        expr: max(abs(rangefeed_control_clock_offset_seconds)) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Control's clocks and the timestamps are {{ $value | humanizeDuration }} apart, so commits may fall in the wrong hours."
          runbook: docs/runbook.md#rangefeedclocksdisagree

      - alert: RangefeedRangesLeaderless
        expr: min(rangefeed_control_leaderless_ranges) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges have no leader."
          runbook: docs/runbook.md#rangefeedrangesleaderless

      - alert: RangefeedStoreAwaited
        expr: min by (store) (rangefeed_control_waiting_replicas) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas of restarted stores wait to hear from store {{ $labels.store }}."
          runbook: docs/runbook.md#rangefeedstoreawaited

      - alert: RangefeedRangesUnderReplicated
        expr: min(rangefeed_control_under_replicated_ranges) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges have had fewer than three replicas for half an hour."
          runbook: docs/runbook.md#rangefeedrangesunderreplicated

      - alert: RangefeedRangesSharingRacks
        expr: min(rangefeed_control_ranges_sharing_racks) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges have had two replicas in one rack for half an hour, though three racks are up."
          runbook: docs/runbook.md#rangefeedrangessharingracks

      - alert: RangefeedZoneDown
        expr: min by (zone) (rangefeed_control_zone_down) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Zone {{ $labels.zone }} is down, so one more failure can stop ranges."
          runbook: docs/runbook.md#rangefeedzonedown

      - alert: RangefeedZoneLossNotSurvived
        expr: max by (zone) (rangefeed_control_zone_loss_survived) == 0 unless on () min by (zone) (rangefeed_control_zone_down) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The loss of zone {{ $labels.zone }} would stop ranges, control or the feed; `rangefeed status` says which."
          runbook: docs/runbook.md#rangefeedzonelossnotsurvived

      - alert: RangefeedRepairPaused
        expr: min(rangefeed_control_repair_paused) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Repair has been paused for half an hour, so no lost replica is replaced."
          runbook: docs/runbook.md#rangefeedrepairpaused

      # A damaged store ends and starts again whenever it meets the damage, which would reset the ten minutes.
      - alert: RangefeedStoreDamaged
        expr: max by (store) (max_over_time(rangefeed_control_store_damaged[2m])) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Store {{ $labels.store }} cannot read some of its data, and has not been replaced."
          runbook: docs/runbook.md#rangefeedstoredamaged

      - alert: RangefeedStoreIsolated
        expr: max by (store) (rangefeed_control_store_isolated) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.store }} reaches control and no other store, so its replicas are of no use."
          runbook: docs/runbook.md#rangefeedstoreisolated

      - alert: RangefeedNodeDown
        expr: up{job="rangefeed"} == 0 or rangefeed_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} is not serving."
          runbook: docs/runbook.md#rangefeednodedown

      # Each start resets the wait of RangefeedNodeDown, and control's wait before it replaces a store.
      - alert: RangefeedNodeRestarting
        expr: changes(process_start_time_seconds{job="rangefeed"}[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has restarted at least {{ $value }} times in a quarter of an hour."
          runbook: docs/runbook.md#rangefeednoderestarting

      # It counts minutes, since a store that is pardoned now and then would reset a wait.
      - alert: RangefeedStoreSlow
        expr: sum_over_time((max(rangefeed_control_stores{state="slow"}) > bool 0)[15m:1m]) >= 12
        labels: {severity: warning}
        annotations:
          summary: "A store has been slow for most of a quarter of an hour, so its replicas may be behind."
          runbook: docs/runbook.md#rangefeedstoreslow

      - alert: RangefeedDiskSlow
        expr: histogram_quantile(0.99, rate(rangefeed_store_sync_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Syncs on store {{ $labels.instance }} take {{ $value | humanizeDuration }} at the 99th percentile."
          runbook: docs/runbook.md#rangefeeddiskslow

      - alert: RangefeedDiskFilling
        expr: |
          max by (store) (rangefeed_control_store_disk_free_bytes
            / (rangefeed_control_store_disk_free_bytes + rangefeed_control_store_disk_used_bytes)) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.store }} has {{ $value | humanizePercentage }} of its room left."
          runbook: docs/runbook.md#rangefeeddiskfilling

      # These two go by the store's own word, so they count what other files have taken.
      - alert: RangefeedStoreShortOfRoom
        expr: max by (store) (rangefeed_control_store_short_of_room) > max by (store) (rangefeed_control_store_full)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.store }} is short of room, and is given no replicas."
          runbook: docs/runbook.md#rangefeedstoreshortofroom

      - alert: RangefeedStoreFull
        expr: max by (store) (rangefeed_control_store_full) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of store {{ $labels.store }} is full, so it refuses new values."
          runbook: docs/runbook.md#rangefeedstorefull

      - alert: RangefeedStoreOverloaded
        expr: sum by (instance) (rate(rangefeed_store_refusals_total{reason!="too_many_locks"}[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.instance }} refuses {{ $value | humanize }} requests a second; `rangefeed status` says why."
          runbook: docs/runbook.md#rangefeedstoreoverloaded

      - alert: RangefeedClusterOverloaded
        expr: min(min_over_time(rangefeed_control_admitted_timestamps_per_second[1m])) < +Inf
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster is overloaded, and lets only {{ $value | humanize }} timestamps a second begin transactions."
          runbook: docs/runbook.md#rangefeedclusteroverloaded

      - alert: RangefeedStoreAtLockLimit
        expr: rate(rangefeed_store_refusals_total{reason="too_many_locks"}[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.instance }} refuses prewrites for its limits on locks."
          runbook: docs/runbook.md#rangefeedstoreatlocklimit

      # The maximum is over all stores, because a hot key moves with its range's leader.
      - alert: RangefeedHotKey
        expr: max(avg_over_time(rangefeed_store_hot_key_conflicts[2m])) >= 50
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} prewrites a second lose on one key; `rangefeed status` names it."
          runbook: docs/runbook.md#rangefeedhotkey

      - alert: RangefeedHotRange
        expr: max(avg_over_time(rangefeed_control_hot_range_requests_per_second[2m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "One range takes {{ $value | humanize }} requests a second and cannot be split; `rangefeed status` names it."
          runbook: docs/runbook.md#rangefeedhotrange

      - alert: RangefeedCertificateExpiring
        expr: rangefeed_node_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#rangefeedcertificateexpiring

      - alert: RangefeedClientsRefused
        expr: rate(rangefeed_node_refused_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} keeps turning clients away ({{ $labels.reason }})."
          runbook: docs/runbook.md#rangefeedclientsrefused
