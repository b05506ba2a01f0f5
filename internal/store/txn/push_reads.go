package txn

import (
	"cmp"
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A PushRead is a push whose answer is on disk.
type PushRead struct {
	Push   *Push
	Read   func(*mvcc.Cursor) Status // From [Pushed].
	Answer *Status
}

// ReadPushes answers some pushes of one call from a view. The horizon is that of the moment when the view was taken.
//
// The call's other answers wait for these, and so does the sender's next call. So the transactions that
// hold the checkpoint lowest are read first, and once enough reports true, the rest are promised nothing.
// Their senders ask again. See journal/bugs/a-call-of-pushes-outlasted-its-time-limit.md.
func ReadPushes(reads []PushRead, view engine.Reader, horizon timestamp.TS, enough func() bool) error {
	slices.SortFunc(reads, func(a, b PushRead) int { return cmp.Compare(a.Push.MinCommit, b.Push.MinCommit) })
	for _, r := range reads {
		*r.Answer = Status{MinCommit: noBound}
	}
	for len(reads) > 0 {
		// Neighbours with one primary share a cursor, since opening that is most of a read's cost.
		primary, earliest, n := reads[0].Push.Primary, timestamp.Max, 0
		for ; n < len(reads) && n < readsPerCursor && reads[n].Push.Primary == primary; n++ {
			earliest = min(earliest, reads[n].Push.Start)
		}
		cursor := mvcc.NewCursor(view, [][]byte{[]byte(primary)}, earliest, horizon)
		for _, r := range reads[:n] {
			cursor.MoveTo(r.Push.Start)
			*r.Answer = r.Read(&cursor)
		}
		if err := cursor.Close(); err != nil || enough() {
			return err
		}
		reads = reads[n:]
	}
	return nil
}

// readsPerCursor is few enough to take about a millisecond.
const readsPerCursor = 256
