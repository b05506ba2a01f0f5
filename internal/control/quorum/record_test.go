package quorum

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// etcd's database holds what was written since the last compaction, so both must be bounded.
func TestRewritingALargeRecordIsPacedAndLeavesNoHistory(t *testing.T) {
	q, err := Open(Config{
		Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Clock: time.Now,
		WatchDisk: func() func() { return func() {} }, Stuck: func() error { return nil },
	})
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		if err := q.Run(ctx); err != nil {
			t.Error(err)
		}
	})

	const size, writes = 512 << 10, 8
	record := NewRecord[*wrapperspb.BytesValue](q, "large")
	write := func(i int) {
		check(t, record.Update(ctx, func(v *wrapperspb.BytesValue) error {
			v.Value = make([]byte, size+i)
			return nil
		}))
	}
	write(0)
	first, began := q.member.Load().Server.KV().Rev(), time.Now()
	for i := range writes + 1 {
		write(i + 1)
	}
	if took := time.Since(began); took < writes*size*time.Second/recordBytesPerSecond {
		t.Errorf("%d writes of %d bytes took only %s", writes, size, took)
	}
	for !errors.Is(err, mvcc.ErrCompacted) {
		if !sleep.For(ctx, 50*time.Millisecond) {
			t.Fatalf("the first value is still kept: %v", err)
		}
		_, err = q.member.Load().Server.Range(ctx, &etcdserverpb.RangeRequest{Key: record.key, Revision: first})
	}
	write(0)
}
