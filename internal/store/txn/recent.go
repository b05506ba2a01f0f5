package txn

import (
	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// recentWrites bounds the versions that this process has applied to each key. It
// spares nearly every prewrite the read that would look for a conflict.
//
// A slot knows whose its latest version is. Otherwise transactions that an
// overload had made old would mostly have to read, and so feed the overload.
type recentWrites [1 << 15]struct {
	hash   uint64 // Of the key that has latest.
	latest timestamp.TS
	others timestamp.TS // At or above the versions of all the slot's other keys.
}

func (w *recentWrites) add(key []byte, ts timestamp.TS) {
	hash := xxhash.Sum64(key)
	switch s := &w[hash%uint64(len(w))]; {
	case hash == s.hash:
		s.latest = max(s.latest, ts)
	case ts > s.latest:
		s.hash, s.latest, s.others = hash, ts, s.latest
	default:
		s.others = max(s.others, ts)
	}
}

// bound returns a timestamp at or above all that were added for key.
func (w *recentWrites) bound(key []byte) timestamp.TS {
	hash := xxhash.Sum64(key)
	s := &w[hash%uint64(len(w))]
	if hash == s.hash {
		return s.latest
	}
	return s.others
}
