package timeline

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// permitBytes is how much of its signature a permit keeps.
const permitBytes = 16

// A Permit shows that a consumer was allowed to read some keys as they were up to a timestamp. Their changes up to there
// can then be counted for it when it is no longer allowed, since the count tells it nothing that it could not have read.
//
// It does not sign the evidence, because a reader that merges shards writes that itself.
type Permit struct {
	Until     timestamp.TS
	Signature [permitBytes]byte
}

// A Secret is shared by a cluster's nodes, and by none of its clients.
type Secret string

// Permit returns the permit of the consumer with that name. The secret must not be empty.
func (s Secret) Permit(consumer string, keys Keys, until timestamp.TS) Permit {
	mac := hmac.New(sha256.New, []byte(s))
	mac.Write(appendCounted(appendCounted(binary.BigEndian.AppendUint64(nil, uint64(until)), []byte(consumer)), []byte(keys)))
	return Permit{until, [permitBytes]byte(mac.Sum(nil))}
}

// Permits reports whether p has a permit of that consumer's for all that its evidence is about.
func (s Secret) Permits(consumer string, p Position) bool {
	want := s.Permit(consumer, p.Keys, p.Permit.Until)
	return s != "" && p.TS <= p.Permit.Until && hmac.Equal(p.Permit.Signature[:], want.Signature[:])
}
