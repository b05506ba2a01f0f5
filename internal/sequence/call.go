package sequence

// A part is a prewrite of TiKV's protocol, with these values in some of its fields.
const (
	// Marker, as max_commit_ts, makes the prewrite a part. Its secondaries then list the anchors of all parts.
	Marker uint64 = 1<<64 - 2
	// Blind, as for_update_ts, says that the transaction has read nothing, so no newer version conflicts with it.
	Blind uint64 = 1<<64 - 1
)

// A transaction that exceeds one of these limits commits in two phases.
const (
	// MaxParts is the most ranges that it may write to.
	MaxParts = 64
	// MaxWrites is the most mutations that a part may have.
	MaxWrites = 512
	// MaxBytes bounds a part's keys and values, with its anchor once for each key, and the list of anchors.
	MaxBytes = 128 << 10
)

// A store refuses a part with one of these texts as the key error's "retryable".
const (
	// Dropped says that the transaction has not committed and never will, for no fault of its own.
	Dropped = "the transaction was dropped before all its parts were locked: send it again with a new start timestamp"
	// Unavailable says that the store takes no parts at present.
	Unavailable = "this store takes no sequenced commits now: commit in two phases with a new start timestamp"
)
