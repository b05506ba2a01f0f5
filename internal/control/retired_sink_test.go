package control_test

import (
	"errors"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestDeletingARetiredSinkReleasesAllThatItHeld(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "`consumer delete` leaves a retired PostgreSQL sink's `NAME.periods`") {
		return
	}
	ctx, link := t.Context(), controltest.Start(t, controltest.Options{}).Link()
	now, err := link.Timestamp(ctx)
	report := &pb.SinkReport{Name: "billing", Kind: "postgres", State: pb.SinkStopped}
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
