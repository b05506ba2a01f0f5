package sink

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// An ownedFeed remembers the latest owner and sets the hold back, as control does.
type ownedFeed struct {
	*scriptedFeed
	now      atomic.Uint64
	started  client.Timestamp
	unfenced bool // A hold was set back before the cluster had heard of its owner.
}

func (f *ownedFeed) Now(context.Context) (client.Timestamp, error) {
	return client.Timestamp(f.now.Load()), nil
}

func (f *ownedFeed) ReportSink(_ context.Context, r client.SinkReport) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.Started != 0 && r.Started < f.started {
		return &client.RefusedError{Code: client.SinkSuperseded}
	}
	if r.Process != "" {
		f.started = max(f.started, r.Started)
	}
	if ts, ok := r.SetBack[r.Name]; ok {
		f.acked, f.unfenced = min(f.acked, ts), f.unfenced || r.Started > f.started
	}
	return nil
}

// The first sink's destination has died, and a backup has been restored elsewhere.
func TestStrandedSinkLeavesTheHoldOfARestoredDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dead atomic.Bool
		f, original, cfg := &ownedFeed{scriptedFeed: &scriptedFeed{}}, &memory{fails: dead.Load}, testConfig()
		f.now.Store(uint64(first))
		cfg.Snapshot, cfg.Until = false, nil
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- run(ctx, f, f.read, original, cfg) }()
		after := func(d time.Duration) (Progress, client.Timestamp) {
			time.Sleep(d)
			original.mu.Lock()
			defer original.mu.Unlock()
			f.mu.Lock()
			defer f.mu.Unlock()
			return original.progress, f.acked
		}
		backup, _ := after(5 * time.Second)
		after(10 * time.Second)
		dead.Store(true)
		if _, hold := after(5500 * time.Millisecond); hold <= backup.Checkpoint {
			t.Fatalf("the hold is at %d, and the backup at %d", hold, backup.Checkpoint)
		}

		f.now.Store(uint64(last))
		once := testConfig()
		once.Snapshot, once.Until = false, new(client.Timestamp(0))
		if err := run(t.Context(), f, f.read, &memory{fails: never, progress: backup}, once); err != nil {
			t.Error(err)
		}
		if _, hold := after(5 * time.Second); hold != backup.Checkpoint || f.unfenced {
			t.Errorf("the hold is at %d, and the backup at %d; it was set back too early: %t", hold, backup.Checkpoint, f.unfenced)
		}
		stop()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
}

// A slowAcks feed holds up its acknowledgements while it is told to, and judges each as it arrives.
type slowAcks struct {
	*ownedFeed
	held *atomic.Bool
}

func (f slowAcks) Ack(ctx context.Context, name string, ts client.Timestamp) error {
	return f.AckAsSink(ctx, name, ts, client.SinkReport{})
}

func (f slowAcks) AckAsSink(ctx context.Context, name string, ts client.Timestamp, as client.SinkReport) error {
	for f.held.Load() {
		time.Sleep(time.Second)
	}
	f.mu.Lock()
	superseded := as.Started != 0 && as.Started < f.started
	f.mu.Unlock()
	if superseded {
		return nil
	}
	return f.ownedFeed.Ack(ctx, name, ts)
}

func TestAcknowledgementThatIsOnItsWayLeavesTheHoldOfARestoredDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dead atomic.Bool
		f, original, cfg := &ownedFeed{scriptedFeed: &scriptedFeed{}}, &memory{fails: dead.Load}, testConfig()
		f.now.Store(uint64(first))
		cfg.Snapshot, cfg.Until = false, nil
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- run(ctx, slowAcks{f, &dead}, f.read, original, cfg) }()
		time.Sleep(5 * time.Second)
		original.mu.Lock()
		backup := original.progress
		original.mu.Unlock()
		time.Sleep(10 * time.Second)
		dead.Store(true)
		time.Sleep(5 * time.Second)

		f.now.Store(uint64(last))
		once := testConfig()
		once.Snapshot, once.Until = false, new(client.Timestamp(0))
		if err := run(t.Context(), f, f.read, &memory{fails: never, progress: backup}, once); err != nil {
			t.Error(err)
		}
		stop()
		dead.Store(false)
		if err := <-ended; !errors.Is(err, context.Canceled) || f.acked != backup.Checkpoint {
			t.Errorf("the hold is at %d, and the backup at %d; it ended with %v", f.acked, backup.Checkpoint, err)
		}
	})
}
