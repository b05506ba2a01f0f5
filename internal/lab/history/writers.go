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
	// Starved is how long, since the pulse before, the client was due to run and its machine did not let it.
	Starved time.Duration `json:",omitzero"`
	// Checkpoint is the highest that any consumer of all keys had when the pulse ended.
	Checkpoint TS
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
}
