package control_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A countingStore is a store's link to a lone control node, and reports only counts of synced writes.
type countingStore struct {
	t       *testing.T
	control *controltest.Node
	link    *uplink.Link
	joined  *pb.JoinResponse
	away    atomic.Bool
}

func startCountingStore(t *testing.T) *countingStore {
	c := controltest.Start(t, controltest.Options{})
	s := &countingStore{t: t, control: c.Nodes[0]}
	s.link = runLink(t, c, uplink.Config{Dial: controltest.Dial, Stuck: func() error {
		if s.away.Load() {
			return errors.New("the store is away")
		}
		return nil
	}})
	s.joined = must(s.link.Join(bounded(t), &pb.JoinRequest{Address: "127.0.0.1:1"}))(t)
	s.report(10)
	return s
}

// report returns once control has heard the count. The disk's use carries it into the status.
func (s *countingStore) report(count uint64) {
	controltest.Eventually(s.t, func() error {
		s.link.Reporter().SetStats(&pb.StoreStats{Counter: count, DiskUsedBytes: count})
		s.away.Store(false)
		if stores := s.control.Status().Stores; len(stores) == 0 || stores[0].DiskUsedBytes != count {
			return errors.New("control has not heard the count")
		}
		return nil
	})
}

// loseWritesUpTo leaves the store away, and control with a count that the store knows nothing of.
func (s *countingStore) loseWritesUpTo(count uint64) {
	s.away.Store(true)
	controltest.Eventually(s.t, func() error {
		if s.control.Status().Stores[0].Up {
			return errors.New("the store is still up")
		}
		return nil
	})
	s.control.HearLostFuture(s.joined.StoreId, count)
}

func (s *countingStore) givesUpItsDiskWithin(limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(s.t.Context(), limit)
	defer cancel()
	return s.link.AwaitSetBack(ctx, s.joined)
}

// A store reports from several goroutines as it becomes ready and as it stops.
func TestAStoreWhoseReportsOvertakeEachOtherKeepsItsDisk(t *testing.T) {
	t.Parallel()
	s := startCountingStore(t)
	s.report(12)
	s.link.Reporter().SetStats(&pb.StoreStats{Counter: 11})
	if s.givesUpItsDiskWithin(2 * time.Second) {
		t.Error("a sound store gives up its disk")
	}
}

func TestAStoreThatIsSetBackAndMakesUpItsCountGivesUpItsDisk(t *testing.T) {
	t.Parallel()
	s := startCountingStore(t)
	s.loseWritesUpTo(20)
	s.link.Reporter().SetStats(&pb.StoreStats{Counter: 30})
	s.away.Store(false)
	if !s.givesUpItsDiskWithin(time.Minute) {
		t.Error("the store goes on without its lost writes")
	}
}

// returnsToRestartedControl requires that the store gives up its disk, although it has made up its count and control has restarted.
func (s *countingStore) returnsToRestartedControl(limit time.Duration) {
	s.control.Start()
	s.control.Status()
	s.link.Reporter().SetStats(&pb.StoreStats{Counter: 30})
	s.away.Store(false)
	if !s.givesUpItsDiskWithin(limit) {
		s.t.Error("the store goes on without its lost writes")
	}
}

func TestAStoreThatIsSetBackWhileControlRestartsGivesUpItsDisk(t *testing.T) {
	t.Parallel()
	s := startCountingStore(t)
	s.loseWritesUpTo(20)
	s.control.AwaitRecordOfLostFuture()
	check(t, s.control.Stop())
	s.returnsToRestartedControl(time.Minute)
}

// To put control's directory back stands for a power cut before it has recorded the store's last report.
func TestAStoreThatIsSetBackByControlsLastSecondGivesUpItsDisk(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A store that is restored with its memory can go unnoticed although another node had heard of its lost writes", "goes on without its lost writes") {
		return
	}
	s := startCountingStore(t)
	restore := stopAndBackUp(t, s.control)
	s.control.Start()
	s.report(11)
	s.loseWritesUpTo(20)
	restore()
	s.returnsToRestartedControl(5 * time.Second)
}
