package pb

import (
	"errors"
	"fmt"
)

// SinkOwner is the Owner of a sink's Hold. No hash of keys equals it.
const SinkOwner = 1

// ErrNameTaken is in every refusal of a Claim.
var ErrNameTaken = errors.New("the name is taken")

// HeldFrom returns the timestamp above which h keeps history.
func (h *Hold) HeldFrom() uint64 { return max(h.GetTs(), h.GetRestarted()) }

// RecoveryHold keeps history for the consumers whose holds were lost with control. After any disaster, deleting it says that all of them are back.
const RecoveryHold = "recovered-consumers"

// ErrNamesPassedOn refuses an acknowledgement, a lease or any other change of a name that the promoted cluster would not know of.
var ErrNamesPassedOn = errors.New("this cluster is demoted, and has passed its consumers and groups on to its standby: use the promoted cluster's addresses, or undo the demotion")

// LacksRows reports whether the consumer has begun a snapshot, and has since acknowledged no checkpoint that follows its last row.
func (h *Hold) LacksRows() bool { return h.GetPartialThrough() != 0 }

// Admit returns why a feed of that owner may not use the name, or nil. A name has one
// timestamp, so the acknowledgements of one user would make another skip changes.
func (h *Hold) Admit(owner uint64) error {
	switch {
	case h.GetOwner() == 0 || h.Owner == owner:
		return nil
	case h.Owner == SinkOwner:
		return NameOfSink(h.Name)
	case owner == SinkOwner:
		return NameOfReader(h.Name)
	}
	return fmt.Errorf("%w: consumer %q reads other keys, or another partition, and each would miss what the other acknowledged; give each a name of its own. "+
		"To change a reader's keys, start it under a new name from %d, where this one is, and then delete this one", ErrNameTaken, h.Name, h.Ts)
}

// NameOfReader refuses a sink the name of a reader.
func NameOfReader(name string) error {
	return fmt.Errorf("%w: %q is a reader's, which would miss whatever a sink acknowledged; give the sink another name, "+
		"or if that reader is retired, release the name with `rangefeed consumer delete`", ErrNameTaken, name)
}

// NameOfSink refuses a reader the name of a sink.
func NameOfSink(name string) error {
	return fmt.Errorf("%w: %q is a sink's, and a reader would miss whatever that acknowledged; read under another name, "+
		"or if that sink is retired, release the name with `rangefeed consumer delete`", ErrNameTaken, name)
}
