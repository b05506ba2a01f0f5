package kv

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rangefeed/rangefeed/internal/sequence"
)

// A store admits each part of a wide transaction by itself. If more were sent than it has room for, nearly every one would have some part
// refused, and hardly any would commit. So they wait here, by their weights. See journal/bugs/a-burst-of-wide-writes-stalled.md.
const (
	// wideRoom leaves some of a store's room for the locks that outlast their answers.
	wideRoom = sequence.MaxQuestions * 3 / 4
	// wideLapse ends the turn of a transaction that waits for a dead range or for a lock.
	wideLapse = time.Second
)

// A wideTurn is one transaction's share of wideRoom, which it keeps through its attempts. The zero value has none.
type wideTurn struct {
	giveBack func()
	lapse    *time.Timer
}

func (t *wideTurn) taken() bool { return t.lapse != nil }

func (t *wideTurn) take(ctx context.Context, room *semaphore.Weighted, weight int) error {
	share := int64(min(weight, wideRoom))
	if err := room.Acquire(ctx, share); err != nil {
		return err
	}
	t.giveBack = func() { room.Release(share) }
	t.lapse = time.AfterFunc(wideLapse, t.giveBack)
	return nil
}

func (t *wideTurn) end() {
	if t.taken() && t.lapse.Stop() {
		t.giveBack()
	}
}
