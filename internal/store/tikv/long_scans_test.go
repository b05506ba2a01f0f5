package tikv

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/store/replica"
)

func TestAShortReadDoesNotWaitForLongScans(t *testing.T) {
	if knownbug.Expected(t, "Long scans can take all of a store's readers") {
		return
	}
	const scanTime = 3 * time.Second
	s := newStore()
	var scans atomic.Int64
	s.reading = func(req *replica.Request) {
		if len(req.Command.Keys) == 0 {
			scans.Add(1)
			time.Sleep(scanTime)
		}
	}
	readers := s.limits.Readers
	for range readers.Store / readers.Connection {
		send(t, s.client(t), times(readers.Connection, &kvrpcpb.ScanRequest{Limit: 1, Version: 20}))
	}
	await(t, func() bool { return scans.Load() == int64(readers.Store) })
	began := time.Now()
	_, err := send(t, s.client(t), times(1, &kvrpcpb.GetRequest{Key: k, Version: 20})).Recv()
	if took := time.Since(began); err != nil || took > scanTime/3 {
		t.Errorf("a Get took %s: %v", took, err)
	}
}
