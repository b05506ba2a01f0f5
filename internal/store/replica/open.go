package replica

import (
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/internal/store/clock"
	"github.com/rangefeed/rangefeed/internal/store/lockquota"
	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/parting"
	"github.com/rangefeed/rangefeed/internal/store/parts"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/push"
	"github.com/rangefeed/rangefeed/internal/store/recent"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
	"github.com/rangefeed/rangefeed/internal/store/resolver"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Open recovers a host from its engine. The caller must first make sure, with
// [SyncedWrites], that the engine has not been set back.
func Open(cfg Config) (*Host, error) {
	h := assemble(cfg)
	return h, h.lifecycle.recover()
}

// assemble makes the parts of a host from the bottom up, and gives each the ones that it uses.
func assemble(cfg Config) *Host {
	b := &base{env: cfg.Env, limits: cfg.Limits, clock: clock.Clock{HighestFence: cfg.Fence}, fifth: cfg.Fifth}
	if b.fifth == nil {
		b.fifth = func() bool { return true }
	}
	newSet := setMaker()
	h := &Host{base: b, replicas: newRegistry(newSet), resolver: resolver.New(), recent: recent.NewLog(cfg.Limits.Recent)}
	disk, results := &logstore.Journal{Engine: cfg.Engine}, &results{}
	txns := &txn.Applier{Engine: disk, Turn: &txn.Turn{Locked: h.replicas.locked}}

	h.peers = peers.NewSet(peers.Config{
		Store: cfg.Store, Incarnation: cfg.Incarnation, Clock: &b.clock, Send: cfg.Env.Send, Grants: h.replicas.grantsTo, BecameSlow: cfg.Env.SlowPeer,
	})
	h.rejoin = rejoin.NewTracker(rejoin.Config{
		Peers: h.peers, Clock: &b.clock, First: cfg.First, RecordStarts: cfg.RecordStarts, Partings: cfg.Partings, States: h.replicas.rejoinStates,
	})
	h.parting = parting.NewTracker(h.peers, cfg.Partings)
	h.watermarks = &watermarks{
		base: b, peers: h.peers, resolver: h.resolver, observer: cfg.Observer, replicas: h.replicas, gap: cfg.Gap,
	}
	h.pusher = push.New(h.watermarks.settled)
	h.parts = parts.NewTracker(cfg.Store, cfg.Incarnation, &b.clock, h.pusher.Ask)
	h.watermarks.pusher, h.watermarks.parts = h.pusher, h.parts
	h.quota = lockquota.New(cfg.Limits.Transaction, h.replicas, h.pusher.Silent)

	h.storage = &storage{base: b, peers: h.peers, quota: h.quota, replicas: h.replicas, disk: disk, recorded: map[uint64]briefRecord{}, unsaved: newSet()}
	h.proposer = &proposer{base: b, replicas: h.replicas}
	h.roles = &roles{
		base: b, peers: h.peers, resolver: h.resolver, observer: cfg.Observer, results: results, replicas: h.replicas,
		watermarks: h.watermarks, parts: h.parts,
	}
	h.lifecycle = &lifecycle{
		base: b, peers: h.peers, rejoin: h.rejoin, results: results, replicas: h.replicas, storage: h.storage, roles: h.roles,
	}
	h.copies = &copies{base: b, peers: h.peers, replicas: h.replicas}
	h.replication = &replication{base: b, peers: h.peers, replicas: h.replicas, storage: h.storage, copies: h.copies, backlogs: map[uint64]*backlog{}}
	h.applier = &applier{
		base: b, peers: h.peers, rejoin: h.rejoin, quota: h.quota, resolver: h.resolver, pusher: h.pusher, recent: h.recent,
		parts: h.parts, txns: txns, observer: cfg.Observer, results: results, replicas: h.replicas, watermarks: h.watermarks,
		storage: h.storage, roles: h.roles, lifecycle: h.lifecycle, replication: h.replication,
	}
	h.merges = &merges{base: b, peers: h.peers, replicas: h.replicas, storage: h.storage, proposer: h.proposer}
	h.operator = &operator{
		base: b, peers: h.peers, replicas: h.replicas, proposer: h.proposer, roles: h.roles, replication: h.replication,
		stepping: newSet(),
	}
	h.scheduler = &scheduler{
		base: b, peers: h.peers, quota: h.quota, resolver: h.resolver, pusher: h.pusher, txns: txns, replicas: h.replicas,
		parts: h.parts, storage: h.storage, proposer: h.proposer, copies: h.copies, offer: cfg.Offer, waiting: newSet(), confirming: newSet(),
	}
	h.scheduler.queue = admission.NewQueue(cfg.Limits.Admission, h.scheduler.refuse)
	h.pushes = &pushes{
		base: b, peers: h.peers, pusher: h.pusher, replicas: h.replicas, storage: h.storage, scheduler: h.scheduler,
		parts: h.parts, expiring: map[txn.ID]bool{},
	}
	h.driver = &driver{
		base: b, peers: h.peers, results: results, replicas: h.replicas, storage: h.storage, roles: h.roles,
		replication: h.replication, applier: h.applier, merges: h.merges, operator: h.operator, scheduler: h.scheduler,
	}
	h.rejoiner = &rejoiner{
		base: b, peers: h.peers, rejoin: h.rejoin, replicas: h.replicas, storage: h.storage, roles: h.roles, driver: h.driver,
	}
	h.handover = &handover{base: b, peers: h.peers, replicas: h.replicas, roles: h.roles, replication: h.replication}
	h.parter = &parter{base: b, rejoin: h.rejoin, parting: h.parting, replicas: h.replicas, storage: h.storage, ask: cfg.Part}
	h.elections = &elections{
		base: b, peers: h.peers, rejoin: h.rejoin, replicas: h.replicas, roles: h.roles, lifecycle: h.lifecycle,
		replication: h.replication, driver: h.driver, rejoiner: h.rejoiner, handover: h.handover,
	}
	h.remover = &remover{
		base: b, peers: h.peers, rejoin: h.rejoin, replicas: h.replicas, storage: h.storage, lifecycle: h.lifecycle,
		driver: h.driver,
	}
	h.snapshots = &snapshots{
		base: b, peers: h.peers, replicas: h.replicas, storage: h.storage, copies: h.copies, driver: h.driver,
		rejoiner: h.rejoiner, elections: h.elections, remover: h.remover, parting: h.parting, replication: h.replication,
	}
	h.inbox = &inbox{
		base: b, peers: h.peers, rejoin: h.rejoin, replicas: h.replicas, roles: h.roles, replication: h.replication,
		merges: h.merges, driver: h.driver, rejoiner: h.rejoiner, handover: h.handover, elections: h.elections,
		remover: h.remover, parting: h.parting, storage: h.storage,
	}
	h.collector = &collector{base: b, replicas: h.replicas, storage: h.storage, spared: horizons.Flat(timestamp.Max)}
	h.upkeep = &upkeep{
		base: b, peers: h.peers, rejoin: h.rejoin, quota: h.quota, pusher: h.pusher, replicas: h.replicas, storage: h.storage,
		roles: h.roles, replication: h.replication,
	}
	h.monitor = &monitor{
		base: b, peers: h.peers, rejoin: h.rejoin, quota: h.quota, pusher: h.pusher, replicas: h.replicas, roles: h.roles,
		scheduler: h.scheduler,
	}
	return h
}
