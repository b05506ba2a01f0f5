package sink

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// A share is one partition of a destination whose commits take a second.
type share struct {
	*memory
	all []*memory
}

type shareWriter struct {
	*memoryWriter
	all []*memory
}

func (s share) Open(ctx context.Context, session Session) (Writer, Progress, error) {
	inner, p, err := s.memory.Open(ctx, session)
	if err != nil {
		return nil, p, err
	}
	w := shareWriter{inner.(*memoryWriter), s.all}
	return w, p, w.CheckSiblings(ctx)
}

func (w shareWriter) CheckSiblings(context.Context) error {
	for i, m := range w.all {
		m.mu.Lock()
		theirs := m.progress
		m.mu.Unlock()
		if err := w.session.CheckSibling(uint32(i), theirs); err != nil {
			return err
		}
	}
	return nil
}

func (w shareWriter) Commit(ctx context.Context, p Progress) error {
	time.Sleep(time.Second)
	return w.memoryWriter.Commit(ctx, p)
}

// One partition has finished before a restart of the cluster. DuckDB's macros then answer only up to the highest AllHeld.
func TestPartitionsThatFinishTogetherAfterARestartVouchForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*memory{{fails: never}, {fails: never}, {fails: never}}
		finish := func(i uint32) {
			f, cfg := &scriptedFeed{}, testConfig()
			cfg.Keys.Partition = client.Partition{Index: i, Of: 3}
			if err := run(t.Context(), f, f.read, share{all[i], all}, cfg); err != nil {
				t.Error(err)
			}
		}
		finish(0)
		all[0].progress.Timeline = "before the restart"
		var both sync.WaitGroup
		both.Go(func() { finish(1) })
		both.Go(func() { finish(2) })
		both.Wait()
		if got := max(all[1].progress.AllHeld, all[2].progress.AllHeld); got != last {
			t.Errorf("all have stored %d, and are vouched for up to %d", last, got)
		}
	})
}
