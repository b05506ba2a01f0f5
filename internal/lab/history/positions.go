package history

// A Position is a checkpoint that a consumer received, and presented with its
// history after the whole cluster had been restored from older disks.
type Position struct {
	// SetBack and Consumer say, for people, how it was restored and who asked.
	SetBack, Consumer string
	TS                TS
	// Lasting says that the checkpoint arrived before the first disk was copied,
	// or after the restore.
	Lasting bool `json:",omitzero"`
	// Received is the consumer's changes from its start up to TS. If the position
	// was accepted, Stored is the stores' audit of the same keys and interval.
	Received Total
	Stored   *Total `json:",omitzero"`
	// Down says that the restored cluster never became ready. It then owes no
	// answer, and Stored may be missing.
	Down bool `json:",omitzero"`
	// Answer is Ended if the position was accepted, and Broken if the only answer
	// was "try again".
	Answer Ending
	Error  string `json:",omitzero"`
}

// A Total is the count and digest of some changes.
type Total struct{ Count, Digest uint64 }
