package pb

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// GroupSlots is the number of slots in every group.
	GroupSlots = 64
	// A worker reports every GroupReportEvery. It hands out nothing once its last report that was answered is GroupLease old.
	GroupReportEvery, GroupLease = 250 * time.Millisecond, 2500 * time.Millisecond

	maxKeyParts, maxSeparatorBytes = 64, 16
)

// SlotOf returns the slot of a key.
func (p *KeyPart) SlotOf(key []byte) uint32 {
	end := 0
	for range p.GetParts() {
		i := bytes.Index(key[end:], p.Separator)
		if i < 0 {
			end = 0
			break
		}
		end += i + len(p.Separator)
	}
	if end > 0 {
		key = key[:end]
	}
	return uint32(xxhash.Sum64(key) % GroupSlots)
}

// Check reports why p means nothing.
func (p *KeyPart) Check() error {
	if parts, size := p.GetParts(), len(p.GetSeparator()); parts > maxKeyParts || size > maxSeparatorBytes || (parts == 0) != (size == 0) {
		return fmt.Errorf("keys can be grouped by 1 to %d leading parts, which end in a separator of 1 to %d bytes; a separator needs a number of parts", maxKeyParts, maxSeparatorBytes)
	}
	return nil
}

// Check reports why r is malformed.
func (r *GroupReport) Check() error {
	switch {
	case r.GetWorker() == 0:
		return errors.New("a worker needs an id: draw a random number that is not 0 when it starts")
	case r.CrewSize > GroupSlots || r.CrewSize > 0 && r.Done != 0:
		return fmt.Errorf("a crew has at most %d slots, and no checkpoint", GroupSlots)
	case r.Epoch == 0 && r.Done != 0:
		return errors.New("a worker can be done with a checkpoint only under the epoch of its assignment")
	}
	return errors.Join(CheckConsumerName(r.Group), r.KeyPart.Check())
}

// Check reports why s is malformed.
func (s *FeedSlots) Check() error {
	for i, slot := range s.GetSlots() {
		if slot.GetIndex() >= GroupSlots || i > 0 && slot.GetIndex() <= s.Slots[i-1].GetIndex() {
			return errors.New("the slots are not those of an assignment; give them as you got them")
		}
	}
	return s.GetKeyPart().Check()
}
