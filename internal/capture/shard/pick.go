package shard

import (
	"context"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Sieve reads only some changes of the log. *log.Log is one.
type Sieve interface {
	End() (next log.Offset, head, reach timestamp.TS)
	Pick(p *log.Picked, after timestamp.TS, filter log.Filter, build bool, buf []byte) (log.Outcome, log.Offset)
	Fetch(refs []log.Ref, buf []byte) (change.Block, change.Sum)
	WantIndexes()
}

// Sieve returns the log, for readers that want few of its keys.
func (s *Shard) Sieve() Sieve { return s.log }

// index indexes the segments that have ended, if any reader has wanted that.
func (s *Shard) index(ctx context.Context) error {
	for ctx.Err() == nil && s.log.IndexNext() {
		continue
	}
	return nil
}

// RestAfter is [Crowd.Rest] for so many readers that have been woken apart from the others.
func (c *Crowd) RestAfter(woken int) time.Duration {
	return time.Duration(woken) * readerCost / time.Duration(c.cores)
}
