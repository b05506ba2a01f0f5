package kv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv/txnlock"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/committer"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/window"
)

// A setback is an attempt that was dropped for a late part, or met a store with no session. Stalls and failovers cause those, and two-phase
// locks would then hold the checkpoint back. So a transaction turns to two phases only if its parts seem unable ever to arrive together: after
// maxSetbacks if it has bulkyBytes, which a narrow link delivers one by one, and otherwise after two and DB.setbackTime.
const (
	maxSetbacks, bulkyBytes = 5, sequence.MaxBytes
	setbackTime             = 10 * time.Second
)

var errNeedsTwoPhases = errors.New("the transaction cannot commit in one call")

// A oneCall is a transaction that is sent as parts. See internal/commitcall/doc.go.
type oneCall struct {
	committer.Txn
	db      *DB
	place   *window.Place
	hasRead bool
	spare   bool // It may use a start that was taken beforehand.
	trace   *committer.Trace
}

// commit makes attempts until one commits or meets a lasting obstacle. The first has c.Start, unless that is zero.
func (c oneCall) commit(ctx context.Context) (Timestamp, error) {
	began, setbacks := time.Now(), 0
	var firstSetback time.Time
	var turn wideTurn
	defer turn.end()
	for tries := 0; ; tries, c.Start, c.spare = tries+1, 0, false {
		v, err := c.attempt(ctx, &turn)
		switch {
		case err != nil:
			return 0, err
		case v.End == committer.Committed:
			return v.Commit, nil
		case v.End == committer.TooLarge:
			return 0, errNeedsTwoPhases
		case v.End == committer.GivenUp:
			return 0, v.Cause
		case v.End == committer.InDoubt:
			return 0, &UnknownError{withEnd(ctx, v.Cause), func(ctx context.Context) (Timestamp, error) { return c.db.resolve(ctx, v) }}
		case c.Spoil:
			return 0, refusalIn(v)
		}
		switch v.Outcome {
		case commitcall.TooOld, commitcall.Forgotten:
			// A start that was taken beforehand may have been passed by a forced collection.
			if !c.spare {
				return 0, refusalIn(v)
			}
		case commitcall.Locked, commitcall.Contended: // For the second, see [sequence.Contended].
			if time.Since(began) > maxBackoff {
				return 0, errNeedsTwoPhases
			}
			if err := c.db.resolveLocks(ctx, v); err != nil {
				return 0, withEnd(ctx, err)
			}
		case commitcall.Dropped, commitcall.NoSession:
			if setbacks++; setbacks == 1 {
				firstSetback = time.Now()
			} else if time.Since(firstSetback) > c.db.setbackTime || setbacks >= maxSetbacks && c.bulky() {
				return 0, errNeedsTwoPhases
			}
		default:
			return 0, withEnd(ctx, refusalIn(v))
		}
		if !pause(ctx, tries) {
			return 0, ctx.Err()
		}
	}
}

// attempt sends the parts once all their ranges have leaders and, if they are many, once it is their turn.
func (c oneCall) attempt(ctx context.Context, turn *wideTurn) (v committer.Verdict, err error) {
	given, take := c.Start, c.db.starts.admitted
	if c.place.Bypasses() {
		take = c.db.starts.any
	}
	for {
		if c.Start = given; given == 0 && c.spare {
			c.Start = c.db.starts.spare()
		}
		if c.Start == 0 || c.Start.Shed() {
			if c.Start, err = take(ctx, 1); err != nil {
				return v, err
			}
			if c.hasRead && len(c.Blind) == len(c.Mutations) {
				// The new start may be of a later timeline than the reads, and a blind part does not name those.
				c.Blind = nil
			}
		}
		c.Weigh = !turn.taken() && !c.place.Bypasses()
		if v = c.db.parts.Attempt(ctx, c.Txn); v.End == committer.Wide {
			if err := turn.take(ctx, c.db.wide, v.Weight); err != nil {
				return v, err
			}
			continue
		} else if v.End != committer.Unrouted {
			c.trace.Note(v)
			return v, nil
		}
		// It costs nothing while it waits, and the calls that have waited must not all go at once.
		c.place.Leave(window.Unmeasured)
		if err := c.db.parts.AwaitRoutes(ctx, c.Mutations); err != nil {
			return v, err
		}
		if err := c.place.Return(ctx); err != nil {
			return v, err
		}
	}
}

func (c oneCall) bulky() bool {
	bytes := 0
	for _, m := range c.Mutations {
		bytes += len(m.Key) + len(m.Value)
	}
	return bytes > bulkyBytes
}

// refusalIn returns the error that TiKV's client would give for a refusal.
func refusalIn(v committer.Verdict) error {
	for _, refusal := range v.Refusals {
		if refusal.Locked == nil {
			return tikverr.ExtractKeyErr(refusal)
		}
	}
	return v.Cause
}

func (db *DB) resolveLocks(ctx context.Context, v committer.Verdict) error {
	var locks []*txnlock.Lock
	for _, refusal := range v.Refusals {
		if refusal.Locked != nil {
			locks = append(locks, txnlock.NewLock(refusal.Locked))
		}
	}
	if len(locks) == 0 {
		return nil
	}
	_, err := db.stock.GetLockResolver().ResolveLocks(newBackoff(ctx), uint64(v.Start), locks)
	return err
}

func (db *DB) resolve(ctx context.Context, doubt committer.Verdict) (Timestamp, error) {
	v := db.parts.Resolve(ctx, doubt)
	if v.End == committer.InDoubt {
		return 0, withEnd(ctx, v.Cause)
	}
	return v.Commit, nil
}

// withEnd adds the end of ctx to an error that it may have caused. The stock client gives only its last obstacle.
func withEnd(ctx context.Context, err error) error {
	if err == nil || ctx.Err() == nil || errors.Is(err, ctx.Err()) {
		return err
	}
	return fmt.Errorf("%w: %w", ctx.Err(), err)
}

// asInserts has the store check that some keys have no value yet.
func asInserts(mutations map[string]*kvrpcpb.Mutation, keys [][]byte) {
	for _, key := range keys {
		mutations[string(key)].Op = kvrpcpb.Op_Insert
	}
}
