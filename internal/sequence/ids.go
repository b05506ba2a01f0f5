package sequence

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// These are the starts of the prewrites that ask for an id's commit. Every commit conflicts with them.
const (
	// ProbeFirst gets the oldest. That is the usual question, since an earlier release's repeats may commit an id again.
	ProbeFirst = 1
	// ProbeStart is for a key that is committed only if it is not on record. So a second commit shows that the first had
	// expired. Only a restored cluster can still have both, and it answers with the later.
	ProbeStart = 2
	// ProbeLast is ProbeStart, but its answer is ambiguous if a backup may have kept only the last of the key's commits.
	ProbeLast = 3
)

const (
	lostIDs    = "a restore or a recovery may have lost the id of a transaction that committed above %d, and at or below %d"
	lostWrites = "a transaction with this id committed at %d, but a recovery may have lost its writes since"
	ambiguous  = "a transaction with this id committed at %d, but an earlier release's client did not record whether that was a new request " +
		"or a repeat, and a restore has hidden the difference; read the request's keys, and send what is missing with a new id"
)

// A ForgottenError says that the cluster cannot tell whether the transaction with some id has been applied.
// A store gives its text as the "abort" of the answer to a probe.
type ForgottenError struct {
	// Commit, unless zero, is when a transaction with the id committed. Some or all of its writes may have been lost.
	Commit timestamp.TS
	// Ambiguous says that Commit may be either a request or only the repeat of an earlier one with the same id.
	Ambiguous bool
	// Otherwise the id is not on record, but the ids of the commits above From, and at or below Until, may have
	// been lost. From is zero if the cluster does not have all the changes of that time either.
	From, Until timestamp.TS
}

func (e *ForgottenError) Error() string {
	if e.Ambiguous {
		return fmt.Sprintf(ambiguous, uint64(e.Commit))
	} else if e.Commit != 0 {
		return fmt.Sprintf(lostWrites, uint64(e.Commit))
	}
	return fmt.Sprintf(lostIDs, uint64(e.From), uint64(e.Until)) +
		"; once no writer will repeat a request of that time, an admin can end this with `rangefeed recover ids`"
}

// ParseForgotten returns the error that has that text, or nil.
func ParseForgotten(text string) *ForgottenError {
	var a, b uint64
	if _, err := fmt.Sscanf(text, lostWrites, &a); err == nil {
		return &ForgottenError{Commit: timestamp.TS(a)}
	} else if _, err := fmt.Sscanf(text, ambiguous, &a); err == nil {
		return &ForgottenError{Commit: timestamp.TS(a), Ambiguous: true}
	} else if _, err := fmt.Sscanf(text, lostIDs, &a, &b); err == nil {
		return &ForgottenError{From: timestamp.TS(a), Until: timestamp.TS(b)}
	}
	return nil
}
