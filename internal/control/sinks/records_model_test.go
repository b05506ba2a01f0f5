package sinks

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The model runs control's own functions against a sketch of a ledger, its copies, a backup log and disasters. Each of a few
// versions is billed or discarded. Once a period has closed on that, no history may close it otherwise.

const modelVersions = 3

// A modelDatabase is a ledger, or a backup of it.
type modelDatabase struct {
	billed           map[uint64]bool // By version, for those that it has passed.
	discarded, owner uint64
}

// A modelSink is one process, which may go on after another has taken over.
type modelSink struct {
	started  uint64
	unwanted map[uint64]bool
	// discarding is the version that it is about to give up, and orderedAt is set once the cluster has that order.
	discarding, orderedAt uint64
}

type model struct {
	*testing.T
	*rand.Rand
	seed, clock uint64

	records  *pb.SinkRecords
	reports  *pb.SinksRecord
	unknown  timestamp.TS
	location *pb.CarriedSinkRecords
	saved    *uint64

	db      modelDatabase
	backups []modelDatabase
	sinks   []*modelSink
	closed  map[uint64]bool
	// mayRefuse says that something has happened after which the cluster need not know the discards.
	mayRefuse bool
	// opened says that the ledger has run in this cluster, and logHasLedger that the location's last word is a segment from after that.
	logHasLedger, opened bool
	ended                bool
	reclosed             int // Closes on a discard that were repeated in a new cluster.
}

func (m *model) now() timestamp.TS { m.clock++; return timestamp.TS(m.clock) }

func (m *model) request(s *modelSink) *pb.SinkOrdersRequest {
	return &pb.SinkOrdersRequest{Run: &pb.SinkRun{Name: "n", Destination: "x", Started: s.started}, Origin: "x", Owns: true}
}

func (m *model) refuses(discarded uint64, owned *uint64) bool {
	return RecordAfter(m.reports, &pb.SinkReport{Name: "n", Destination: "x", Discarded: &discarded, Owned: owned}, m.unknown, m.now()) != nil
}

// start follows discards.resume and discards.own in package sink.
func (m *model) start() {
	s := &modelSink{started: uint64(m.now()), unwanted: map[uint64]bool{}}
	part, owned := Orders(m.records, m.request(s)).Part, &m.db.owner
	if m.db.owner == 0 {
		owned = nil
	}
	vouched := func() bool {
		return part.GetForgottenUntil() <= m.db.discarded && !m.refuses(part.GetKnownUntil(), owned)
	}
	if m.ended = m.refuses(m.db.discarded, owned) && !vouched(); m.ended && !m.mayRefuse {
		m.Fatalf("seed %d: a ledger is refused, though the cluster should have all its discards", m.seed)
	}
	if m.ended = m.ended || slices.ContainsFunc(part.GetOrders(), func(o *pb.SinkOrder) bool { return m.db.billed[o.GetDiscard().Ts] }); m.ended {
		return
	}
	m.db.owner = s.started
	req := m.request(s)
	for v := range uint64(modelVersions + 1) {
		if billed, passed := m.db.billed[v]; passed && !billed && (part.GetForgottenUntil() == 0 || m.db.discarded > part.GetKnownUntil()) {
			req.Add = append(req.Add, discardOf(nil, v))
		}
	}
	if Record(m.reports, &pb.SinkReport{Name: "n", Destination: "x", Process: "p", Started: s.started}, m.now()) != nil || Own(m.records, m.reports, req, m.now()) != nil {
		m.Fatalf("seed %d: the latest owner is refused", m.seed)
	}
	for _, o := range Orders(m.records, req).Part.Orders {
		s.unwanted[o.GetDiscard().Ts] = true
	}
	m.sinks, m.opened = append(m.sinks, s), true
}

// work takes one step of some process. Only the owner's commits succeed.
func (m *model) work() {
	if len(m.sinks) == 0 {
		return
	}
	s, v := m.sinks[max(0, len(m.sinks)-1-m.IntN(3)/2)], uint64(1+m.IntN(modelVersions))
	_, passed := m.db.billed[v]
	switch owns := s.started == m.db.owner; {
	case s.orderedAt != 0:
		if owns {
			m.db.billed[s.discarding], m.db.discarded = false, s.orderedAt
		}
		s.discarding, s.orderedAt = 0, 0
	case s.discarding != 0:
		req, at := m.request(s), uint64(m.now())
		if req.Add = []*pb.SinkOrder{discardOf(nil, s.discarding)}; m.IntN(8) == 0 {
			req.Add, req.ForgetUntil, m.mayRefuse = nil, at, true
			m.refuses(at, nil)
			for pending := range uint64(modelVersions + 1) {
				if s.unwanted[pending] {
					req.Add = append(req.Add, discardOf(nil, pending))
				}
			}
		}
		if Own(m.records, m.reports, req, m.now()) == nil {
			s.orderedAt = at
		}
	case passed || !owns:
	case s.unwanted[v] || !m.closed[v] && m.IntN(2) == 0: // The user discards nothing that has been billed.
		s.discarding = v
	default:
		m.db.billed[v] = true
	}
}

// closePeriods follows sink.SecureDiscards.
func (m *model) closePeriods() {
	if len(m.sinks) == 0 {
		return
	}
	if m.db.discarded != 0 {
		if m.refuses(m.db.discarded, nil); len(Orders(m.records, m.request(&modelSink{})).UnsavedIn) > 0 {
			return
		}
	}
	for v, billed := range m.db.billed {
		before, closed := m.closed[v]
		if closed && before != billed {
			m.Fatalf("seed %d: version %d was billed: %t, and is now: %t", m.seed, v, before, billed)
		} else if closed && !billed && m.unknown != 0 {
			m.reclosed++
		}
		m.closed[v] = billed
	}
}

// log stores a segment, unless it dies first, and confirms that.
func (m *model) log() {
	if NoteLog(m.records, &pb.SaveSinkRecordsRequest{Log: "log", Saved: m.saved}) != nil || m.IntN(4) == 0 {
		return
	}
	segment := CarryRecords(m.records, m.reports, m.unknown, m.now())
	if segment.Awaited = true; m.saved != nil && *m.saved == segment.Revision {
		segment.Records = nil
	} else if m.IntN(16) == 0 { // The one segment that has this revision is damaged.
		segment.Records, m.mayRefuse = nil, true
	}
	m.location, m.saved, m.logHasLedger = m.location.Merge(segment), &segment.Revision, m.opened
}

func (m *model) backUpCluster() {
	m.location, m.logHasLedger = m.location.Merge(CarryRecords(m.records, m.reports, m.unknown, m.now())), false
}

func (m *model) restoreCluster() {
	parent := m.location
	m.mayRefuse = m.mayRefuse || !m.logHasLedger
	m.records, m.reports, m.unknown = &pb.SinkRecords{}, &pb.SinksRecord{}, m.now()
	m.location, m.saved, m.sinks, m.logHasLedger, m.opened = nil, nil, nil, false, false
	InheritRecords(m.records, parent, m.now())
}

func (m *model) backUpDatabase() {
	if m.db.owner != 0 {
		m.backups = append(m.backups, modelDatabase{maps.Clone(m.db.billed), m.db.discarded, m.db.owner})
	}
}

// restoreDatabase takes the latest backup or an earlier one, and gives up those after it. The guide has the sink stopped for that.
func (m *model) restoreDatabase() {
	if len(m.backups) > 0 {
		m.backups = m.backups[:1+m.IntN(len(m.backups))]
		m.db, m.sinks = m.backups[len(m.backups)-1], nil
		m.db.billed = maps.Clone(m.db.billed)
	}
}

func TestNoHistoryOfRestoresChangesAClosedBill(t *testing.T) {
	t.Parallel()
	var reclosed int
	for seed := range uint64(20_000) {
		m := &model{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), seed: seed, records: &pb.SinkRecords{}, reports: &pb.SinksRecord{}}
		m.db.billed, m.closed = map[uint64]bool{}, map[uint64]bool{}
		steps := slices.Concat(slices.Repeat([]func(){m.work}, 8), slices.Repeat([]func(){m.start, m.closePeriods, m.log}, 3),
			[]func(){m.backUpCluster, m.restoreCluster, m.backUpDatabase, m.restoreDatabase})
		m.start()
		m.backUpDatabase()
		for i := 0; i < 80 && !m.ended; i++ {
			steps[m.IntN(len(steps))]()
		}
		reclosed += m.reclosed
	}
	if reclosed == 0 {
		t.Error("no period was closed again on a discard after a restore of the cluster")
	}
}
