package previous

import (
	"context"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// A scan looks at every range, so it begins only for a feed that has looked up minLookups values in a row, and is minBacklog behind.
	minLookups = 8192
	minBacklog = 5 * time.Second
	// A scan needs every range, and a lookup only those of its keys. So a scan that brings nothing for scanPatience
	// is given up, and the next begins only after failureFactor times as many lookups. The two never run side
	// by side, since the lookups would take nearly all of the stores' time, and the scan would never catch up with them.
	scanPatience  = 5 * time.Second
	failureFactor = 8
)

// A Scanner has the stores scan for the previous values of a feed that is far behind. A lookup costs a store a search for each
// key, and the node a call to nearly every store for each batch. A scan reads each block once for all its keys.
//
// Like the log, it may lack any value, and the feed then looks that up. A nil Scanner lacks all. It is not safe for concurrent use.
type Scanner struct {
	cursors    cursor.Opener
	req        cursor.Request
	checkpoint func() timestamp.TS

	lookups, needed int
	scan            cursor.Cursor // Nil unless one is under way.
	rest            change.Block
}

// NewScanner returns a scanner for a feed in commit order that reads req. The node has its keys up to checkpoint.
func NewScanner(cursors cursor.Opener, req cursor.Request, checkpoint func() timestamp.TS) *Scanner {
	req.Previous = true
	return &Scanner{cursors: cursors, req: req, checkpoint: checkpoint, needed: minLookups}
}

// LookedUp notes that the feed has asked the stores for so many values.
func (s *Scanner) LookedUp(values int) {
	if s != nil {
		s.lookups += values
	}
}

// Take is like [Reader.Take].
func (s *Scanner) Take(ctx context.Context, changes []change.Record) [][]byte {
	if s == nil || s.scan == nil && s.lookups < s.needed {
		return nil
	}
	first := changes[0].TS()
	if s.checkpoint().Sub(first) < minBacklog {
		s.End()
		return nil
	}
	if s.scan == nil {
		s.req.From = first - 1
		s.scan = s.cursors.Open(s.req)
	}
	values := match(changes, &s.rest, func(timestamp.TS) bool {
		ctx, cancel := context.WithTimeout(ctx, scanPatience)
		defer cancel()
		b, err := s.scan.Next(ctx) // A lookup will meet the same error, if that concerns the feed.
		s.rest = b.Changes
		return err == nil
	})
	if len(values) == 0 {
		s.End()
		s.needed *= failureFactor
	}
	return values
}

// End frees the scan, if there is one. Later lookups may start another.
func (s *Scanner) End() {
	if s == nil {
		return
	}
	if s.scan != nil {
		s.scan.Close()
	}
	s.lookups, s.scan, s.rest = 0, nil, nil
}
