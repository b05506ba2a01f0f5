package sequence

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A part is a prewrite of TiKV's protocol, with these values in some of its fields.
const (
	// Marker, as max_commit_ts, makes the prewrite a part. Its secondaries then list the anchors of all parts.
	Marker uint64 = 1<<64 - 2
	// Blind, as for_update_ts, says that the transaction has read nothing, so no newer version conflicts with it.
	Blind uint64 = 1<<64 - 1
)

// A transaction that exceeds one of these limits commits in two phases.
const (
	// MaxParts is the most parts that it may have.
	MaxParts = 64
	// MaxWrites is the most mutations that a part may have.
	MaxWrites = 512
	// MaxBytes bounds a part's keys and values, with its anchor once for each key, and the list of anchors.
	MaxBytes = 128 << 10
	// cutBytes is where a part is cut. It leaves room for the list of anchors.
	cutBytes = MaxBytes - 8<<10
)

// A store refuses a part with one of these texts as the key error's "retryable".
const (
	// Dropped says that the transaction has not committed and never will, for no fault of its own.
	Dropped = "the transaction was dropped before all its parts were locked: send it again with a new start timestamp"
	// Contended may follow Dropped, as a second error. Such a drop is no reason to commit in two phases:
	// those would lock the key for one writer at a time, and so have more of its writers dropped.
	Contended = "other writers have one of its keys"
	// Unavailable says that the store takes no parts at present.
	Unavailable = "this store takes no sequenced commits now: commit in two phases with a new start timestamp"
)

// lockTTLMillis only tells those who meet a part's lock to wait. No client can end a part.
const lockTTLMillis = 3000

// Request returns one part of a transaction. The part's first mutation is on its anchor. With no mutations, the request
// is a cancel, which bars the part or returns its outcome. read is the timestamp of the transaction's reads, or Blind.
func Request(start timestamp.TS, read uint64, anchors [][]byte, anchor []byte, mutations []*kvrpcpb.Mutation) *kvrpcpb.PrewriteRequest {
	return &kvrpcpb.PrewriteRequest{
		MaxCommitTs: Marker, StartVersion: uint64(start), ForUpdateTs: read, LockTtl: lockTTLMillis,
		Secondaries: anchors, PrimaryLock: anchor, Mutations: mutations,
	}
}

// Divide cuts mutations, which are in key order, into parts. It calls beginsRange for each key in turn, which
// reports whether that is in another range than the one before. A range gets several parts if one cannot hold its share.
// It returns nil if the transaction exceeds a limit even so.
func Divide(mutations []*kvrpcpb.Mutation, beginsRange func(key []byte) bool) (parts [][]*kvrpcpb.Mutation, anchors [][]byte) {
	var first, size, largest, list int
	for i, m := range mutations {
		full := i-first == MaxWrites || size+len(m.Key)+len(m.Value)+len(mutations[first].Key) > cutBytes
		if beginsRange(m.Key) || i == 0 || full {
			parts, anchors = append(parts, nil), append(anchors, m.Key)
			first, size, list = i, 0, list+len(m.Key)
		}
		parts[len(parts)-1] = mutations[first : i+1]
		size += len(m.Key) + len(m.Value) + len(mutations[first].Key)
		if largest = max(largest, size); len(parts) > MaxParts || largest+list > MaxBytes {
			return nil, nil
		}
	}
	return parts, anchors
}
