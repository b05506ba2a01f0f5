package commitmodel

// A World bounds a search. Each part, timestamp or fault multiplies its states several times.
type World struct {
	// Parts is how many ranges the transaction writes to, from 1 to 3. They are named A, B and C.
	Parts int
	// Fenced is how many of those ranges, from A on, receive fences. The others serve no reads,
	// and have no watermark until their part has ended, which keeps a world small.
	Fenced int
	// Timestamps is how many timestamps each epoch of the oracle can hand out.
	Timestamps uint8
	Faults

	// CutOff lets a store that has lost its session stay without one for ever.
	CutOff bool
	// Blind says that the transaction has read nothing, so that newer versions do not conflict with it.
	Blind bool
	// RivalKeys is how many of the anchors, from A on, a two-phase transaction also writes.
	RivalKeys int
	Lie       Lie
	// Sharers, unless zero, selects the model of sharing.go, in which so many blind transactions
	// write the same key in each range. Of the other fields, only Parts, Breaks, Freezes and Split then count.
	Sharers int

	// Log says whether the oracle keeps a log of decisions.
	Log LogMode
	// Batches, unless zero, selects the model of copies.go, in which an oracle writes so many. Only OldDisks and Successors then count.
	Batches uint8
	// Guarded selects the model of guards.go, in which one key takes a two-phase lock.
	// Only Timestamps, Log, Elections, Merges, Gaps and the following then count.
	Guarded bool
	// Upgrade has the key's store begin without guards, LateCapture has capture start at any time, and Slices lets it catch up by slices.
	// Brief allows guards with a short life.
	Upgrade, LateCapture, Slices, Brief bool
}

// A LogMode says when the oracle logs its decisions.
type LogMode uint8

const (
	LogOff LogMode = iota
	LogOn
	// LogSwitches has it switched on and off at any time, and each node hear of that at any time.
	LogSwitches
)

// Faults says how often each fault may happen in one run.
type Faults struct {
	Elections   uint8 // A range's other store becomes its leader.
	Breaks      uint8 // A session breaks.
	Freezes     uint8 // A range seals its part for a merge or a transfer.
	Collections uint8 // Garbage is collected up to the checkpoint.
	Failover    bool  // The oracle is replaced.
	Split       bool  // A range splits between its part's two locks, and may merge again.

	ColdStarts    uint8 // All control nodes restart, perhaps with older or newer disks, and a timeline begins.
	StoresSetBack bool  // All stores go back to one moment.
	Demotion      bool  // The oracle may stamp no more.
	Trim          bool  // The oracle forgets a stamp or a bar.
	OldDisks      uint8 // One control node restarts with an old or empty disk.
	Successors    uint8 // An oracle that is ending its predecessor's log is itself replaced.
	Merges        uint8 // A range with two-phase locks is absorbed by its neighbour.
	Gaps          uint8 // The log stops for a while, or its oracle is replaced.
}

// A Lie is a way in which the transaction's client departs from the protocol.
type Lie uint8

const (
	Honest Lie = iota
	// DifferentLists has part A list only itself, while the other parts list every anchor.
	DifferentLists
	// ForgedCommit lets the client commit the last anchor in two phases, with the transaction's own start.
	ForgedCommit
)
