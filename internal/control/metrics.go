package control

import (
	"fmt"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/control/sinks"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("rangefeed_control_"+name, help, labels, nil)
}

// registerMetrics adds the node's metrics, and returns the one that the mover feeds.
func (s *server) registerMetrics() *prometheus.CounterVec {
	var (
		oracle     = describe("oracle", "1 if this node is the oracle.")
		quorum     = describe("has_quorum", "1 if this node is serving and knows of a leader of etcd.")
		delay      = describe("store_delay_seconds", "How long work waits in two stores of three, at the most. Only the oracle knows.")
		limit      = describe("admitted_timestamps_per_second", "The most timestamps a second that may begin transactions. It is +Inf unless the cluster is overloaded.")
		offset     = describe("clock_offset_seconds", "How far control's clocks are ahead of the timestamps, or behind them. Only the oracle knows.")
		ranges     = describe("ranges", "Ranges in the directory.")
		leaderless = describe("leaderless_ranges", "Ranges without a leader that is up and has a quorum.")
		short      = describe("under_replicated_ranges", "Ranges with a replica on a store that is down.")
		sharing    = describe("ranges_sharing_racks", "Ranges with two voters in one rack, while three racks or more are up.")
		zoneShared = describe("ranges_sharing_zones", "Ranges with two voters in one zone, while three zones or more are up.")
		zoneSafe   = describe("zone_loss_survived", "1 if the ranges, control and the feed would all go on without this zone.", "zone")
		zoneDown   = describe("zone_down", "1 if fewer than half of this zone's stores are up.", "zone")
		paused     = describe("repair_paused", "1 if an operator has paused repair.")
		hotRange   = describe("hot_range_requests_per_second", "Requests to the busiest range that should be split and cannot be, or 0.")
		standsOut  = describe("store_stands_out", "1 if a store is slow, or its disk, its answers or its watermarks are much slower than the median store's.", "store")
		ready      = describe("ready", "1 if the ranges are ready as in status, and the stores have borne that out within a quarter of a second.")
		waiting    = describe("waiting_replicas", "Replicas of restarted stores that wait to hear from this store.", "store")
		stores     = describe("stores", "Stores, by state.", "state")
		used       = describe("store_disk_used_bytes", "Disk that a store takes.", "store")
		free       = describe("store_disk_free_bytes", "Disk that is left to a store.", "store")
		cramped    = describe("store_short_of_room", "1 if a store has too little room to be given replicas.", "store")
		full       = describe("store_full", "1 if a store refuses new values for want of room.", "store")
		damaged    = describe("store_damaged", "1 if a store cannot read some of its data, and keeps the rest until it has been replaced.", "store")
		isolated   = describe("store_isolated", "1 if a store reaches control and none of the stores with which it shares ranges.", "store")
		whole      = describe("capture_has_all_keys", "1 if some set of shards has a capture node that is up for each.")
		captures   = describe("captures_up", "Capture nodes that are up.")
		resolved   = describe("resolved_age_seconds", "Age of the resolved timestamp of all ranges, as reported about once a second.")
		horizon    = describe("horizon_timestamp_seconds", "The garbage-collection horizon, as Unix time.")
		role       = describe("cluster_role", "1 for the cluster's role: primary, restoring, standby or demoted.", "cluster_role")
		trails     = describe("standby_lag_seconds", "Age of the timestamp up to which a standby has every change. Zero on other clusters.")
		lag        = describe("consumer_lag_seconds", "Age of a named consumer's acknowledged checkpoint.", "consumer")
		left       = describe("consumer_hold_left_seconds", "Time until a named consumer's hold lapses.", "consumer")
		overdue    = describe("consumer_overdue_seconds", "A named consumer's lag beyond the interval at which its sink commits. Zero during a snapshot, and once the sink has finished.", "consumer")
		sinkState  = describe("sink_state", "1 for the state that a sink is in.", "sink", "kind", "state")
		sinkError  = describe("sink_error_age_seconds", "Time since a sink's last error, or +Inf.", "sink")
		sinkLetter = describe("sink_dead_letter_age_seconds", "Time since a sink last set a change aside, or +Inf.", "sink")
		letters    = describe("sink_dead_letters", "Dead letters that wait in a sink's destination to be replayed.", "sink")
	)
	tasks := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefeed_control_placement_tasks_total", Help: "Finished moves, transfers, merges and automatic splits.",
	}, []string{"reason", "outcome"})

	s.node.Metrics.MustRegister(tasks, prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		gauge := func(d *prometheus.Desc, value float64, labels ...string) {
			out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, labels...)
		}
		is := map[bool]float64{true: 1}
		gauge(oracle, is[s.oracle.Active() && s.oracle.Behind() == nil && s.serving() == nil])
		storeDelay, rate := s.oracle.Limit()
		gauge(delay, storeDelay.Seconds())
		gauge(limit, rate)
		gauge(quorum, is[s.serving() == nil && s.quorum.HasLeader()])

		census := s.census()
		gauge(ready, is[census.Ready && s.quorum.HasLeader() && s.readyAtOnce()])
		gauge(ranges, float64(census.Ranges))
		if s.serving() == nil { // Alerts take the least of all nodes, and one that waits knows of no range.
			gauge(sharing, float64(census.SharingRacks))
			gauge(zoneShared, float64(census.SharingZones))
			gauge(paused, is[s.orders.Local().Paused])
			gauge(leaderless, float64(census.Leaderless))
			gauge(short, float64(census.UnderReplicated))
		}
		states := map[string]int{"active": 0, "slow": 0, "stopping": 0, "draining": 0, "down": 0, "lost": 0}
		var hottest uint32
		awaited := map[uint64]uint64{}
		for _, store := range census.Stores {
			states[store.State]++
			if store.HotRange != nil {
				hottest = max(hottest, store.HotRange.RequestsPerSecond)
			}
			for _, wait := range store.WaitsFor {
				awaited[wait.Store] += wait.Replicas
			}
			if id := fmt.Sprint(store.ID); store.Up {
				gauge(cramped, is[store.ShortOfRoom], id)
				gauge(full, is[store.Full], id)
			}
			if id := fmt.Sprint(store.ID); store.Up && store.DiskFreeBytes > 0 {
				gauge(used, float64(store.DiskUsedBytes), id)
				gauge(free, float64(store.DiskFreeBytes), id)
			}
		}
		for _, store := range census.Stores {
			gauge(waiting, float64(awaited[store.ID]), fmt.Sprint(store.ID))
		}
		gauge(hotRange, float64(hottest))
		health := s.live.Stores(s.roster.Local())
		for _, store := range health {
			if id := fmt.Sprint(store.Id); store.Up {
				gauge(damaged, is[store.Damaged], id)
				gauge(isolated, is[placement.Isolated(health, store)], id)
			}
		}
		for state, n := range states {
			gauge(stores, float64(n), state)
		}
		gauge(captures, float64(len(s.live.CaptureList().Captures)))
		for _, c := range s.live.Captures() {
			census.Captures = append(census.Captures, s.describeCapture(c, 0))
		}
		standouts := map[uint64]bool{}
		for _, out := range census.Standouts() {
			standouts[out.Store] = true
		}
		for _, store := range census.Stores {
			gauge(standsOut, is[standouts[store.ID]], fmt.Sprint(store.ID))
		}
		_, hasAllKeys := adminapi.MissingShards(census.Captures)
		gauge(whole, is[hasAllKeys])
		if s.serving() == nil {
			s.describeZones(census, s.heardControls())
		}
		for _, zone := range census.Zones {
			gauge(zoneSafe, is[zone.LossSurvived], zone.Name)
			gauge(zoneDown, is[zone.Down], zone.Name)
		}

		// A scrape must work without an oracle, so ages are by the clock.
		now, record := s.quorum.Now(), s.horizon.Local()
		founded, mark := s.oracle.Bounds()
		gauge(offset, is[s.oracle.Active()]*s.clockOffset(mark).Seconds())
		age := func(ts timestamp.TS) float64 { return now.Sub(ts.Time()).Seconds() }
		gauge(resolved, max(0, age(max(census.Resolved, founded))))
		gauge(horizon, s.lowestHorizon().Time().Sub(time.Unix(0, 0)).Seconds())
		own := s.describeRole(timestamp.At(now))
		if gauge(role, 1, own.Role); own.Standby != nil {
			gauge(trails, own.Standby.LagSeconds)
		} else {
			gauge(trails, 0)
		}
		reported, consumers := sinks.Describe(s.sinks.Local(), s.policy().List(record, ""), timestamp.At(now))
		for _, c := range consumers {
			gauge(lag, max(0, age(c.Checkpoint)), c.Name)
			gauge(left, -age(c.Expires), c.Name)
			gauge(overdue, c.OverdueSeconds, c.Name)
		}
		since := func(event timestamp.TS) float64 {
			if event == 0 {
				return math.Inf(1)
			}
			return max(0, age(event))
		}
		for _, sink := range reported {
			gauge(sinkState, 1, sink.Name, sink.Kind, sink.State)
			gauge(sinkError, since(sink.ErrorAt), sink.Name)
			gauge(sinkLetter, since(sink.DeadLetterAt), sink.Name)
			gauge(letters, float64(sink.DeadLetters), sink.Name)
		}
	}))
	return tasks
}
