package store

import (
	"crypto/rand"
	"path/filepath"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/store/engine"
)

// The keys are long and do not compress, so their deletions take as much again as the garbage does, in the log and in tables.
func TestACollectionTakesLittleRoomBeforeItGivesSomeBack(t *testing.T) {
	t.Parallel()
	const keys, keyBytes, versions, free = 1000, 1000, 20, 8 << 20
	control, stores := startGauged(t, controltest.Options{})
	stores[0].stop()
	stores[0].disk.total.Store(10 * free)
	if stores[0].start(10 * free); !stores[0].servesWithin(time.Minute) {
		t.Fatal("the store does not serve on a small disk")
	}
	db, err := kv.Connect(t.Context(), kv.Config{Control: control.Addresses()})
	must(t, err)
	defer db.Close()
	writes := make([]kv.Write, keys)
	for i := range writes {
		writes[i] = kv.Write{Key: make([]byte, keyBytes), Value: []byte("v")}
		_, _ = rand.Read(writes[i].Key) // It never fails.
		writes[i].Key[0] = 'k'
	}
	for i := range versions * 10 {
		controltest.Eventually(t, func() error {
			_, err := db.Write(t.Context(), writes[i%10*keys/10:][:keys/10]...)
			return err
		})
	}
	s := stores[0].current.Load()
	horizon, err := s.link.Timestamp(t.Context())
	must(t, err)
	_, err = control.Admin().WaitReady(t.Context(), len(stores), 0)
	must(t, err)
	get(s, func() bool { s.host.SaveAll(); return true })
	s.disk.Compact(t.Context())
	logBytes := func() int64 { return engine.BytesIn(filepath.Join(s.dataDir(), "raftlog")) }
	before, peak := logBytes(), int64(0)
	stores[0].disk.free.Store(free)
	for deadline := time.Now().Add(3 * time.Minute); s.stats.Load().GarbageBytes < (versions-2)*keys*keyBytes; time.Sleep(5 * time.Millisecond) {
		s.do(func() {
			s.host.RaiseHorizon(horizons.Flat(horizon))
			s.host.Spare(horizons.Flat(horizon))
		})
		if peak = max(peak, logBytes()); time.Now().After(deadline) {
			t.Fatalf("only %d bytes have been collected", s.stats.Load().GarbageBytes)
		}
	}
	if peak > before+free {
		t.Errorf("the log has grown from %d bytes to %d, with %d free", before, peak, free)
	}
}
