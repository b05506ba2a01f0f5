package store

import (
	"errors"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/wire"
)

// metrics is also the registry of a store's parts. A new store's collectors take
// the place of its predecessor's.
type metrics struct {
	prometheus.Registerer
	syncSeconds  prometheus.Histogram
	writtenBytes prometheus.Counter
	refusals     *prometheus.CounterVec
	commits      *prometheus.HistogramVec
	// ownRefusals has refusals alone, so that reading them gathers nothing else.
	ownRefusals *prometheus.Registry
}

func (m *metrics) Register(c prometheus.Collector) error {
	err := m.Registerer.Register(c)
	if taken, ok := errors.AsType[prometheus.AlreadyRegisteredError](err); ok && m.Unregister(taken.ExistingCollector) {
		return m.Registerer.Register(c)
	}
	return err
}

func (m *metrics) MustRegister(collectors ...prometheus.Collector) {
	for _, c := range collectors {
		if err := m.Register(c); err != nil {
			panic(err)
		}
	}
}

func newMetrics(registry prometheus.Registerer, p *process) *metrics {
	const prefix = "rangefeed_store_"
	m := &metrics{Registerer: registry, syncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: prefix + "sync_seconds", Help: "How long syncs of the disk take.", Buckets: prometheus.ExponentialBuckets(250e-6, 2, 14),
	})}
	m.refusals = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "refusals_total", Help: "Clients' requests refused, and connections cut off, for lack of room.",
	}, []string{"reason"})
	m.commits = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: prefix + "commit_seconds", Help: "Time from the arrival of a sequenced commit's part, or of either call of a two-phase commit, to its answer.",
		Buckets: []float64{.001, .0025, .005, .01, .02, .035, .05, .075, .1, .15, .25, .5, 1, 2.5, 10},
	}, []string{"call"})
	m.commits.WithLabelValues("sequenced")
	m.MustRegister(m.syncSeconds, m.refusals, m.commits)
	m.ownRefusals = prometheus.NewRegistry()
	m.ownRefusals.MustRegister(m.refusals)
	type stats = *replica.Stats
	reader := func(read func(stats) uint64) func() float64 {
		return func() float64 {
			if s := p.current.Load(); s != nil {
				return float64(read(s.stats.Load()))
			}
			return 0
		}
	}
	counter := func(name, help string, read func(stats) uint64) {
		m.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help}, reader(read)))
	}
	gauge := func(name, help string, read func(stats) uint64) {
		m.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, reader(read)))
	}
	inSeconds := func(read func(stats) time.Duration) func() float64 {
		nanos := reader(func(s stats) uint64 { return uint64(read(s)) })
		return func() float64 { return nanos() / float64(time.Second) }
	}
	seconds := func(name, help string, read func(stats) time.Duration) {
		m.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name + "_seconds", Help: help}, inSeconds(read)))
	}
	timeSpent := func(name, help string, read func(stats) time.Duration) {
		m.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name + "_seconds_total", Help: help}, inSeconds(read)))
	}
	gauge("replicas", "Replicas held.", func(s stats) uint64 { return uint64(s.Replicas) })
	gauge("leaders", "Ranges led.", func(s stats) uint64 { return uint64(s.Leaders) })
	gauge("peers", "Stores with which a range is shared.", func(s stats) uint64 { return uint64(len(s.Peers)) })
	gauge("log_bytes", "Memory in Raft logs, most of it kept for followers that lag.", func(s stats) uint64 { return uint64(s.LogBytes) })
	counter("elections", "Campaigns begun because no leader was known.", func(s stats) uint64 { return s.Campaigns })
	counter("handovers", "Ranges passed on because this store was stopping, was evacuated by control, or had lost the oracle.", func(s stats) uint64 { return s.Handovers })
	counter("suspicions", "Times that a peer stopped answering.", func(s stats) uint64 { return s.Suspicions })
	counter("proposals", "Entries proposed.", func(s stats) uint64 { return s.Proposals })
	counter("changes", "Committed changes in led ranges.", func(s stats) uint64 { return s.Changes })
	counter("syncs", "Syncs of the disk.", func(s stats) uint64 { return s.Syncs })
	counter("peer_frames", "Frames sent to other stores.", func(s stats) uint64 { return s.Frames })
	counter("splits", "Splits applied.", func(s stats) uint64 { return s.Splits })
	counter("merges", "Merges applied.", func(s stats) uint64 { return s.Merges })
	counter("merges_aborted", "Merges called off.", func(s stats) uint64 { return s.MergesAborted })
	counter("snapshots_installed", "Snapshots received and installed.", func(s stats) uint64 { return s.SnapshotsInstalled })
	counter("deltas_installed", "Those of them that had only the versions which the replica had missed.", func(s stats) uint64 { return s.DeltasInstalled })
	counter("replicas_destroyed", "Replicas removed from this store.", func(s stats) uint64 { return s.Destroyed })
	gauge("locks", "Locks in all replicas.", func(s stats) uint64 { return uint64(s.Locks.Keys) })
	gauge("lock_bytes", "Their keys and values, and their primaries' keys.", func(s stats) uint64 { return uint64(s.Locks.Bytes) })
	gauge("old_transactions", "Transactions that are being pushed, once for each range that they have locks in.", func(s stats) uint64 { return uint64(s.OldTransactions) })
	seconds("push_age", "How old a lock must now be to be pushed. It follows how long locks usually live.", func(s stats) time.Duration { return s.PushAge })
	seconds("delay", "How long a new transaction's work waits here. The oracle sheds by this.", func(s stats) time.Duration { return s.Delay })
	seconds("loop_delay", "How long inputs wait for the store's loop. Control takes the leaders from a store in which that stands out.", func(stats) time.Duration { return p.currentLoopDelay() })
	gauge("queued_requests", "Requests that wait for admission.", func(s stats) uint64 { return uint64(s.Queued) })
	gauge("hot_key_conflicts", "Prewrites that lost on the hottest key in the last second.", func(s stats) uint64 { return uint64(s.HotKey.PerSecond) })
	counter("pushes", "Pushes sent to the primaries of old locks.", func(s stats) uint64 { return s.Pushes })
	counter("push_calls", "Calls that carried those pushes, to this store or another.", func(s stats) uint64 { return s.PushCalls })
	gauge("oracle_session", "1 while the store has a session with the oracle, and so takes sequenced commits.", func(s stats) uint64 { return wire.Flag(s.Parts.InSession) })
	gauge("pending_votes", "Votes that the oracle has yet to get or to answer.", func(s stats) uint64 { return uint64(s.Parts.Pending) })
	gauge("parts_in_doubt", "Parts of sequenced commits that hold the checkpoint until the other parts have answered.", func(s stats) uint64 { return uint64(s.Parts.InDoubt) })
	counter("parts_stamped", "Parts that got a commit timestamp from the oracle.", func(s stats) uint64 { return s.Parts.Stamped })
	timeSpent("parts_voting", "The time of the stamped parts from their locks to their stamps. It includes the wait for the other parts.", func(s stats) time.Duration { return s.Parts.Voting })
	timeSpent("parts_committing", "Their time from their stamps to their answers.", func(s stats) time.Duration { return s.Parts.Committing })
	counter("parts_dropped", "Parts that were rolled back because another part was refused or late, or because they could not vote.", func(s stats) uint64 { return s.Parts.Dropped })
	counter("parts_sealed", "Parts that had to ask the other parts for their outcome, after a fault or a change of leader.", func(s stats) uint64 { return s.Parts.Sealed })
	counter("parts_refused", "Parts refused for want of a session with the oracle, or of room in it.", func(s stats) uint64 { return s.Parts.Refused })
	counter("commit_ts_expired", "Commits whose clients were sent for a later timestamp.", func(s stats) uint64 { return s.CommitsExpired })
	counter("lookups", "Times that a request was parked while old versions were read for it.", func(s stats) uint64 { return s.Lookups })
	counter("guards", "Guards asked for, so that capture does not run ahead of two-phase locks.", func(s stats) uint64 { return s.Guards })
	counter("guard_waits", "Prewrites that had to wait for a guard.", func(s stats) uint64 { return s.GuardWaits })
	counter("swept_bytes", "About the bytes of the changes that collection has looked beneath, once the horizon had passed them.", func(s stats) uint64 { return s.SweptBytes })
	counter("garbage_bytes", "Bytes of old versions collected.", func(s stats) uint64 { return s.GarbageBytes })
	counter("replicated_bytes", "Keys and values of committed changes in all replicas, led or not.", func(s stats) uint64 { return s.ReplicatedBytes })
	counter("disk_read_bytes", "Bytes that the process has read from disks, and not from the page cache.", func(stats) uint64 {
		const blockBytes = 512
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
		return uint64(usage.Inblock) * blockBytes
	})
	m.writtenBytes = prometheus.NewCounter(prometheus.CounterOpts{
		Name: prefix + "disk_written_bytes_total", Help: "Bytes written to the store's files, with a page more for each sync.",
	})
	m.MustRegister(m.writtenBytes)
	return m
}

// refused returns the count of refusals for each reason.
func (m *metrics) refused() map[string]float64 {
	families, _ := m.ownRefusals.Gather() // Plain counters cannot fail.
	counts := map[string]float64{}
	for _, family := range families {
		for _, counter := range family.GetMetric() {
			counts[counter.GetLabel()[0].GetValue()] = counter.GetCounter().GetValue()
		}
	}
	return counts
}

const queueFull = "queue_full"

// countRefusals adds admission's refusals to those of the port.
func (m *metrics) countRefusals(before, now *replica.Stats) {
	m.refusals.WithLabelValues(queueFull).Add(float64(now.RefusedQueued - before.RefusedQueued))
	m.refusals.WithLabelValues("too_many_locks").Add(float64(now.RefusedLocks - before.RefusedLocks))
}
