package sink

import (
	"errors"
	"fmt"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// ErrFenced ends an instance of a sink whose place another instance has taken.
var ErrFenced = errors.New("another copy of this sink has taken over; if both are wanted, give them different names or partitions")

// A RefusedError ends a sink that cannot set a change aside.
type RefusedError struct {
	Key    []byte
	TS     client.Timestamp
	Reason error
	// Full, if not nil, says why there is no room for one more dead letter.
	Full error

	everyVersion bool
}

func (e *RefusedError) Error() string {
	remedy := "make it accept the record"
	if _, mismatch := errors.AsType[*tables.MisfitError](e.Reason); mismatch {
		remedy = "widen the tables file to fit it"
	}
	if e.Full != nil {
		remedy += ", or correct or delete all such keys in the store and start the sink again"
		if e.everyVersion {
			remedy += " with --discard-until TIME, to give up the versions that were refused"
		}
		return fmt.Sprintf("the destination refuses key %q at %s: %v; %v, so %s", e.Key, e.TS, e.Reason, e.Full, remedy)
	}
	return fmt.Sprintf("the destination refuses key %q at %s: %v; %s, or with --dead-letter keep such records aside until they fit", e.Key, e.TS, e.Reason, remedy)
}

func (e *RefusedError) Unwrap() error { return e.Reason }

// Fatal marks an error that trying again cannot cure. A sink answers any other
// error by reconnecting and resuming from the stored progress.
func Fatal(err error) error { return fatalError{err} }

type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

func isFatal(err error) bool {
	return errors.As(err, new(fatalError)) || errors.As(err, new(objects.RefusedError)) || errors.As(err, new(*client.DataLostError))
}
