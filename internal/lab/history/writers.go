package history

import "time"

// A Stray is a request about a secondary that the two-phase protocol does not
// allow: a commit or rollback that its primary has not decided, or a prewrite
// after the primary's commit.
type Stray struct {
	Interval
	Key      Key
	Request  string // For people: which call it was.
	CommitTS TS     `json:",omitzero"` // Zero, unless it is a commit.
	Refused  bool   `json:",omitzero"` // If false, it may have taken effect.
}

// A Forgery is a request, which a store answered, with a made-up timestamp in one field.
type Forgery struct {
	Interval
	Field   string
	TS      TS
	Refused bool `json:",omitzero"`
	// Oracle is a timestamp taken after the answer. The oracle had handed out none higher by then.
	Oracle TS
}

// A Pulse is one small transaction of the control client, which writes keys that
// nobody else wants, one transaction after another. Its pulses sample how old the
// checkpoint is, and how fast the machine is at that moment.
type Pulse struct {
	Interval
	TS        TS   // Its start timestamp, or zero if it got none.
	Committed bool `json:",omitzero"`
	// Glances are those since the pulse before. Starved and Checkpoint are those of one more, at its end.
	Glances    []Glance      `json:",omitzero"`
	Starved    time.Duration `json:",omitzero"`
	Checkpoint TS
	// Highest is the highest checkpoint at its end, of the standing consumers that wait for every range.
	Highest TS `json:",omitzero"`
}

// A Glance is what the clients knew at one moment. They are taken by the clock, however the cluster fares.
type Glance struct {
	At time.Duration
	// Starved is how long, since the glance before, the clients were due to run and their machine did not let them.
	Starved time.Duration `json:",omitzero"`
	// Newest is the highest timestamp that any client had been given.
	Newest TS
	// Checkpoint is the lowest of the standing consumers'.
	Checkpoint TS
}

// A Strain says how much of an interval the machine took from the nodes. They follow each other without overlap.
type Strain struct {
	Interval
	// Lost is the greatest of how long the nodes waited for a core on average, how long the
	// process that carries their traffic did, and how long the disk was overdue with a sync.
	Lost time.Duration
}

// A PhaseKind says what was going on during a phase, beside the steady load.
type PhaseKind string

const (
	// Baseline: nothing. It shows what calm is on this machine.
	Baseline PhaseKind = "baseline"
	// Siege: hostile writers were at work, and no fault was in force.
	Siege PhaseKind = "siege"
	// Aftermath: a disturbance had just ended, and hot keys were still being written.
	Aftermath PhaseKind = "aftermath"
)

// A Phase is a stretch of a run whose pulses are judged.
type Phase struct {
	Interval
	Kind PhaseKind
	// After names the disturbance that an aftermath follows.
	After string `json:",omitzero"`
	// LockedBytes is the size of the large transactions of a siege.
	LockedBytes int `json:",omitzero"`
	// Largest says that a siege has only the largest transactions that the stores allow.
	Largest bool `json:",omitzero"`
	// Missed has a line for each attack of a siege that did not happen.
	Missed []string `json:",omitzero"`
}
