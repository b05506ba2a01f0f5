// Package history is the record of a run: what every client sent and got back,
// and what every consumer received. It judges nothing; package check does.
//
// A History belongs to one process and has one clock, that process's monotonic
// one. A run on many machines is a list of histories. Their clocks are never
// compared: only oracle timestamps relate one history to another.
//
// The package imports nothing of the product, so that a mistake there cannot
// cancel out here. Its types are plain values. A single-threaded simulation
// appends to them directly, and concurrent clients share a Recorder.
package history

import "time"

// A TS is a timestamp from the oracle.
type TS uint64

// An Interval brackets an operation on its history's clock: Call is read before
// anything is sent, and Return after the last answer came or was given up on.
type Interval struct {
	Call, Return time.Duration
}

// A History is everything that one process saw.
type History struct {
	Process string
	// Retention is the cluster's --gc-ttl, or zero if it is not known.
	Retention time.Duration `json:",omitzero"`
	// Epoch is the true time at which the history's clock read zero. It is set only if the cluster's clocks are known to have been right.
	Epoch time.Time `json:",omitzero"`
	Banks []Bank    `json:",omitzero"`

	Txns        []Txn        `json:"-"`
	Reads       []Read       `json:"-"`
	Stamps      []Stamp      `json:"-"`
	Conns       []Conn       `json:"-"`
	Acks        []Ack        `json:"-"`
	Horizons    []Horizon    `json:"-"`
	Collections []Collection `json:"-"`
	Audits      []Audit      `json:"-"`
	Goals       []Goal       `json:"-"`
	Faults      []Fault      `json:"-"`
	Positions   []Position   `json:"-"`
	Forgeries   []Forgery    `json:"-"`
	Pulses      []Pulse      `json:"-"`
	Strains     []Strain     `json:"-"`
	Phases      []Phase      `json:"-"`
}

// An Outcome is what is known of a transaction's fate.
type Outcome string

const (
	// Committed: the primary's commit was acknowledged.
	Committed Outcome = "committed"
	// Aborted: no commit was ever sent, or the store refused it for certain.
	Aborted Outcome = "aborted"
	// Unknown: a commit was sent and no definite answer came.
	Unknown Outcome = "unknown"
)

// A Txn is one attempt at a transaction. Its Interval covers the taking of both
// of its timestamps.
type Txn struct {
	Interval
	Kind    string // For people: which behaviour the client acted out.
	StartTS TS
	// Blind says that it read nothing and asked for no check of conflicts. StartTS is then only a timestamp from before it was sent.
	Blind bool `json:",omitzero"`
	// CommitTS is the last commit timestamp sent, or the one that a sequenced commit was told, or zero.
	// A client moves on to
	// another only when the store has refused the last for good, so no earlier
	// one can have committed.
	CommitTS TS      `json:",omitzero"`
	Writes   []Write // Distinct keys.
	Outcome  Outcome
	Error    string `json:",omitzero"`

	// Settled is what the store said later about an Unknown transaction's
	// primary, and SettledTS the commit timestamp that it gave. Without them,
	// the checker accepts either fate but demands that all observers agree.
	Settled   Outcome `json:",omitzero"`
	SettledTS TS      `json:",omitzero"`

	// AliveUntil is where the time to live ends that the store acknowledged for the
	// primary's lock, or zero if the client cannot tell. EvictedBy is a timestamp
	// taken after the store had refused the commit for good.
	AliveUntil TS `json:",omitzero"`
	EvictedBy  TS `json:",omitzero"`

	// Strays are the requests that its client sent out of turn. They may tear the
	// transaction, so the store is then asked about every key. Fates has its answers,
	// one for each of Writes: the commit timestamp, or zero if the key was not committed.
	Strays []Stray `json:",omitzero"`
	Fates  []TS    `json:",omitzero"`
}

// A Write gives a key a value. Absent makes it a delete.
type Write struct {
	Key   Key
	Value Value `json:",omitzero"`
}

// A Read is a successful read of the store at one timestamp.
type Read struct {
	Interval
	TS TS
	// Scan is the span that was read to its end. If it is nil, Rows has one
	// entry for each key asked for, with Absent for those not found.
	Scan *Span `json:",omitzero"`
	Rows []Write
	// Register marks a point read whose timestamp was taken within its Interval,
	// to be checked for linearizability along with its key's writes.
	Register bool `json:",omitzero"`
	// Final marks the full read at the end of a run.
	Final bool `json:",omitzero"`
}

// A Stamp is a timestamp asked of the oracle for its own sake.
type Stamp struct {
	Interval
	TS TS
}

// A Bank is a span of accounts, opened by one transaction, that always add up
// to Total. An account's value is a decimal balance, a space, and anything.
type Bank struct {
	Accounts Span
	Total    int64
}

// An Ack is an attempt to advance a named consumer.
type Ack struct {
	Interval
	Consumer string
	TS       TS
	OK       bool // If false, it may still have taken effect.
}

// A Horizon is the garbage-collection horizon as a control node showed it.
type Horizon struct {
	Interval
	Node string
	TS   TS
	Now  TS // The oracle's time in the same answer, or zero.
}

// A Collection is an operator's attempt to raise the horizon.
type Collection struct {
	Interval
	Horizon TS
	Force   bool
	OK      bool // If false, it may still have taken effect,
	Refused bool // unless control said that it could not.
}

// An Audit is the stores' own count and digest of (From, Until].
type Audit struct {
	Interval
	Filter
	From, Until TS
	Count       uint64
	Digest      uint64
	Horizon     TS `json:",omitzero"` // If set, the audit was refused as too old.
}

// NoExit is the goal that no node ends unless it is told to.
const NoExit = "no node exits by itself"

// A Goal is something that had to happen once the faults had healed.
type Goal struct {
	What string
	// If Lineage is set, it had to receive a checkpoint at or above Checkpoint.
	Lineage    string `json:",omitzero"`
	Checkpoint TS     `json:",omitzero"`
	// Missed says why any other goal was not met, and is empty if it was.
	Missed string `json:",omitzero"`
}

// A Fault is something done to the cluster. It is there for people to read.
type Fault struct {
	Interval
	Kind   string
	Detail string
}
