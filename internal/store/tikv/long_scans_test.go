package tikv

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/store/replica"
)

func TestAShortReadDoesNotWaitForLongScans(t *testing.T) {
	sendBehindLongScans(t, times(1, &kvrpcpb.GetRequest{Key: k, Version: 20}))
}

func TestAShortScanDoesNotWaitForLongScans(t *testing.T) {
	if knownbug.Expected(t, "Long scans can keep a store's other scans waiting") {
		return
	}
	sendBehindLongScans(t, times(1, &kvrpcpb.ScanRequest{Limit: 1, Version: 20}))
}

func sendBehindLongScans(t *testing.T, read *tikvpb.BatchCommandsRequest) {
	const scanTime = 3 * time.Second
	s := newStore()
	var scans atomic.Int64
	s.reading = func(req *replica.Request) {
		if len(req.Command.Keys) == 0 && scans.Add(1) <= int64(s.limits.Readers.Store) {
			time.Sleep(scanTime)
		}
	}
	readers := s.limits.Readers
	for range readers.Store / readers.Connection {
		send(t, s.client(t), times(readers.Connection, &kvrpcpb.ScanRequest{Limit: 1, Version: 20}))
	}
	await(t, func() bool { return scans.Load() == int64(readers.Store) })
	began := time.Now()
	_, err := send(t, s.client(t), read).Recv()
	if took := time.Since(began); err != nil || took > scanTime/3 {
		t.Errorf("the read took %s: %v", took, err)
	}
}
