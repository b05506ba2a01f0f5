package result

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Values holds a hash of every key's latest value, by the hash of the key, to check
// previous values against. It learns them from the feed, whose changes the ledgers
// check against the writers'. So it must see every change that its keys have had.
type Values map[uint64]uint64

// Enter takes a key's next change.
func (v Values) Enter(key, value []byte, deleted bool) {
	if deleted {
		delete(v, xxhash.Sum64(key))
	} else {
		v[xxhash.Sum64(key)] = xxhash.Sum64(value)
	}
}

// Has reports whether key has a value.
func (v Values) Has(key []byte) bool {
	_, has := v[xxhash.Sum64(key)]
	return has
}

// Check returns an error unless previous, which is nil for none, is the latest value of key.
func (v Values) Check(ts timestamp.TS, key, previous []byte) error {
	switch want, exists := v[xxhash.Sum64(key)]; {
	case exists && previous == nil:
		return fmt.Errorf("before is the key's previous value: %q at %s came with none, though it had one", key, ts)
	case !exists && previous != nil:
		return fmt.Errorf("before is the key's previous value: %q at %s came with %.40q, though it had none", key, ts, previous)
	case exists && want != xxhash.Sum64(previous):
		return fmt.Errorf("before is the key's previous value: %q at %s came with %.40q, though it had another", key, ts, previous)
	}
	return nil
}
