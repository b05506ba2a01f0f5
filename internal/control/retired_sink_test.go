package control_test

import (
	"errors"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestDeletingARetiredSinkReleasesAllThatItHeld(t *testing.T) {
	t.Parallel()
	ctx, link := t.Context(), controltest.Start(t, controltest.Options{}).Link()
	now, err := link.Timestamp(ctx)
	report := &pb.SinkReport{Name: "billing", Kind: "postgres", State: pb.SinkStopped, Process: "only", Destination: "d"}
	for _, name := range []string{"billing", "billing.periods"} {
		_, failed := link.Ack(ctx, name, now, nil)
		err, report.Consumers = errors.Join(err, failed), append(report.Consumers, &pb.SinkConsumer{Name: name})
	}
	if err = errors.Join(err, link.ReportSink(ctx, report), link.DeleteConsumer(ctx, "billing", nil)); err != nil {
		t.Fatal(err)
	}
	if left, err := link.Consumers(ctx); err != nil || len(left) > 0 {
		t.Errorf("the sink is forgotten, and history is still held for %v (%v)", left, err)
	}
}

func TestPartitionsKeepTheirSharedHoldUntilTheLastIsDeleted(t *testing.T) {
	t.Parallel()
	ctx, link := t.Context(), controltest.Start(t, controltest.Options{}).Link()
	must(link.Ack(ctx, "billing.periods", must(link.Timestamp(ctx))(t), nil))(t)
	partitions := []string{"billing.0", "billing.1"}
	for _, name := range partitions {
		consumers := []*pb.SinkConsumer{{Name: name}, {Name: "billing.periods"}}
		if err := link.ReportSink(ctx, &pb.SinkReport{Name: name, Kind: "postgres", State: pb.SinkStopped, Consumers: consumers}); err != nil {
			t.Fatal(err)
		}
	}
	for i, name := range partitions {
		if err := link.DeleteConsumer(ctx, name, nil); err != nil {
			t.Fatal(err)
		}
		if left := must(link.Consumers(ctx))(t); len(left) != 1-i {
			t.Errorf("after %s was deleted, history is held for %v", name, left)
		}
	}
}

// The acknowledgement was sent before the backup's sink started, and arrives after that has set the holds back.
func TestLateAcknowledgementOfASupersededSinkMovesNoHold(t *testing.T) {
	t.Parallel()
	ctx, link := t.Context(), controltest.Start(t, controltest.Options{}).Link()
	backup := must(link.Timestamp(ctx))(t)
	names := []string{"billing", "billing.periods"}
	start := func(process string, setBack *uint64) *pb.SinkRun {
		report := &pb.SinkReport{Name: "billing", Process: process, State: pb.SinkRunning, Destination: "d", Started: uint64(must(link.Timestamp(ctx))(t))}
		for _, name := range names {
			report.Consumers = append(report.Consumers, &pb.SinkConsumer{Name: name, SetBack: setBack})
		}
		check(t, link.ReportSink(ctx, report))
		return report.Run()
	}
	expect := func(by *pb.SinkRun, moves bool) {
		t.Helper()
		now := must(link.Timestamp(ctx))(t)
		for _, name := range names {
			must(link.AckBy(ctx, name, now, 0, by, nil))(t)
			if at := must(link.Consumer(ctx, name))(t).Ts; moves && at != uint64(now) || !moves && at != uint64(backup) {
				t.Errorf("after %v acknowledged %d, %s is at %d, and the backup at %d", by, now, name, at, backup)
			}
		}
	}
	stranded := start("a", nil)
	expect(stranded, true)
	restored := start("b", new(uint64(backup)))
	expect(stranded, false)
	expect(&pb.SinkRun{Name: "billing", Destination: "another", Started: restored.Started}, false)
	expect(restored, true)
}
