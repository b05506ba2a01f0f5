package commitmodel

const maxParts = 3

// A timestamp counts from the sequenced transaction's start, which is 0.
type timestamp uint8

const never timestamp = 255

// An epoch is one oracle's time in office. The zero value stands for no session, or no vote.
type epoch uint8

const (
	firstEpoch epoch = iota + 1
	secondEpoch
)

type status uint8

const (
	absent status = iota
	locked
	committed
	rolledBack
	unsigned // A version with the transaction's start and no signature: forged, or below the horizon.
)

// A record is what one transaction has left at one key.
type record struct {
	status status
	at     timestamp // A lock's lowest possible commit timestamp, or a version's commit timestamp.
}

func (r record) ended() bool { return r.status > locked }

var rollback = record{status: rolledBack}

// An anchor is what a range stores at a part's lowest key.
type anchor struct {
	part, rival record
	logged      bool // The part's lock says that its stamp must be in the log.
}

// An entry of a range's log replaces one of the anchor's records.
type entry struct {
	record
	ofRival, logged bool
}

func (a *anchor) apply(e entry) {
	if e.ofRival {
		a.rival = e.record
	} else {
		a.part, a.logged = e.record, e.logged
	}
}

// A phase is what a leader may do about its part's lock. It is kept only in memory.
type phase uint8

const (
	sealed  phase = iota // It may only ask the other anchors.
	mayVote              // It has applied a lock that it proposed itself.
	voted
	stamped
)

// A vote is on its way to the oracle, or in the oracle's tally.
type vote struct {
	epoch    epoch
	floor    timestamp
	orphaned bool // Its session has broken, so the answer goes nowhere.
	logged   bool
	held     bool // It has been stamped, and its answer waits for the log.
}

// An attempt is a leader's progress in ending its part.
type attempt struct {
	decided record // The outcome that it will propose.
	dropped bool   // No stamp can exist, so the lock holds nothing and the client may be told.
	denied  uint8  // A bit for each range that has answered that it has not committed.
	// A part with an unsure verdict is willing to end as the first anchor does. Denied then also has the ranges that are willing.
	willing  bool
	offered  timestamp // Its verdict's stamp, unless some anchor has rolled back.
	refusing bool      // The first anchor has decided to roll back.
}

// A store is one replica of one range.
type store struct {
	led     bool // It has been elected, and so believes that it leads.
	applied anchor
	pending entry
	durable bool // The pending entry is replicated, and is yet to be applied.

	phase phase
	stamp timestamp
	attempt

	heard     timestamp // The highest fence from any source.
	fence     timestamp // The highest fence that may lead to a watermark.
	confirmed timestamp // The highest such fence for which it has confirmed that it leads.

	session epoch
	vote    vote
	answer  record  // A stamp (committed) or a drop (rolledBack) on its way from the oracle.
	verdict verdict // Likewise.
}

func (st *store) seal()      { st.phase, st.stamp = sealed, 0 }
func (st *store) idle() bool { return st.pending.status == absent }

type keyRange struct {
	log       anchor // What has been replicated.
	stores    [2]store
	leader    uint8
	inherited timestamp // The highest fence that a quorum has heard of.
	watermark timestamp
	second    secondLock

	// Only the checks use these.
	outcome                 record
	passedPart, passedRival timestamp // A watermark or a read has gone so far without that change.
}

// A state is all that a run has come to. It has no pointers, so assigning it copies it.
type state struct {
	ranges   [maxParts]keyRange
	epoch    epoch
	issued   [secondEpoch + 1]timestamp // The last timestamp of each epoch.
	newest   timestamp                  // The highest timestamp handed out.
	horizon  timestamp
	sentIn   epoch     // The epoch in which the client sent its parts, once it has.
	before   timestamp // The newest timestamp at that moment.
	rival    rival
	log      decisionLog
	snapshot snapshot
	left     Faults
}

// A place names a store.
type place struct{ part, store int }

// nowhere is the place of a step that no store takes.
var nowhere = place{part: -1}

func (s *state) at(p place) *store  { return &s.ranges[p.part].stores[p.store] }
func (s *state) leads(p place) bool { return s.leaderOf(p.part) == p }

func (s *state) leaderOf(part int) place { return place{part, int(s.ranges[part].leader)} }
