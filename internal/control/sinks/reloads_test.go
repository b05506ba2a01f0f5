package sinks

import (
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAnOrderKeepsItsFirstTimeAndOutlastsADeletion(t *testing.T) {
	t.Parallel()
	r, reports := &pb.SinkRecords{}, &pb.SinksRecord{}
	run := &pb.SinkRun{Name: "billing.1", Destination: "here", Started: 5}
	order := func(o *pb.SinkReload) error {
		return Manage(r, reports, &pb.ManageSinksRequest{Name: "billing", Order: pb.ManageSinksRequest_ORDER_RELOAD, Reload: o}, 100)
	}
	if order(&pb.SinkReload{Table: "invoices"}) == nil {
		t.Fatal("a sink that has never reported has been given an order")
	}
	if err := Record(reports, &pb.SinkReport{Name: run.Name, Destination: run.Destination, Started: run.Started, Process: "p"}, 99); err != nil {
		t.Fatal(err)
	}
	for i := range 2 * maxReloads {
		if err := order(&pb.SinkReload{Table: []string{"invoices", "loads"}[min(i, 1)], At: 1}); err != nil {
			t.Fatal(err)
		}
	}
	NoteReloads(r, reports, &pb.AttendSinkRequest{Run: &pb.SinkRun{Name: run.Name, Destination: "a copy", Started: 6}, Reloads: []*pb.SinkReload{{Ordered: 100, At: 6}}})
	for i, at := range []uint64{7, 8} {
		NoteReloads(r, reports, &pb.AttendSinkRequest{Run: run, Reloads: []*pb.SinkReload{{Ordered: 100, At: at, FinishedBy: []uint32{uint32(i), 1}}}})
	}
	if all := Reloads(r, run.Name); len(all) != maxReloads || all[0].At != 7 || !slices.Equal(all[0].FinishedBy, []uint32{0, 1}) {
		t.Fatalf("there are %d orders, and the first is %v", len(all), all[0])
	}
	if order(&pb.SinkReload{Table: "loads", Retire: true}) != nil || order(&pb.SinkReload{Table: "loads"}) == nil {
		t.Error("a table cannot be retired, or can be reloaded afterwards")
	}
	_ = Manage(r, reports, &pb.ManageSinksRequest{Name: "billing", Order: pb.ManageSinksRequest_ORDER_FORGET}, 101)
	// A restore has lost this one.
	NoteReloads(r, reports, &pb.AttendSinkRequest{Run: run, Reloads: []*pb.SinkReload{{Ordered: 50, Table: "pings", Retire: true, At: 51}}})
	if all := Reloads(r, run.Name); len(all) != 2 || all[0].At != 51 || !all[0].Retire || all[1].At != 7 {
		t.Errorf("the orders are %v", all)
	}
}

func TestAFullRecordForgetsFinishedMendsFirstAndBilledOrdersNeverInSilence(t *testing.T) {
	t.Parallel()
	r, reports := &pb.SinkRecords{}, &pb.SinksRecord{}
	run := &pb.SinkRun{Name: "billing", Destination: "here", Started: 5}
	if err := Record(reports, &pb.SinkReport{Name: run.Name, Destination: run.Destination, Started: run.Started, Process: "p"}, 99); err != nil {
		t.Fatal(err)
	}
	order := func(o *pb.SinkReload, outcome *pb.SinkReload) error {
		o.Table = "invoices"
		err := Manage(r, reports, &pb.ManageSinksRequest{Name: run.Name, Order: pb.ManageSinksRequest_ORDER_RELOAD, Reload: o}, 100)
		if all := Reloads(r, run.Name); err == nil && outcome != nil {
			outcome.Ordered = all[len(all)-1].Ordered
			NoteReloads(r, reports, &pb.AttendSinkRequest{Run: run, Reloads: []*pb.SinkReload{outcome}})
		}
		return err
	}
	repeat := func(times int, o, outcome *pb.SinkReload) {
		t.Helper()
		for range times {
			if err := order(o, outcome); err != nil {
				t.Fatal(err)
			}
		}
	}
	rules, billed := &pb.SinkReload{Rules: new("omit value.phone")}, &pb.SinkReload{At: 7, FinishedBy: []uint32{0}}
	mend := &pb.SinkReload{Prefix: []byte("invoice/1")}
	repeat(2, rules, billed)
	repeat(2*maxReloads, mend, &pb.SinkReload{FinishedBy: []uint32{0}})
	repeat(maxReloads-2, mend, nil)
	if order(mend, nil) == nil {
		t.Error("a mend that is still to be done has been forgotten, or a billed order in its place")
	}
	repeat(1, &pb.SinkReload{}, nil) // The whole table, as the refusal advises.
	if all := Reloads(r, run.Name); all[0].Ordered != 100 || all[1].Ordered != 101 {
		t.Fatalf("mends have pushed billed orders out: %v", all[:2])
	}
	repeat(maxReloads+1, rules, billed)
	if all := Reloads(r, run.Name); len(all) != maxReloads || all[0].Follows != all[0].Ordered-1 {
		t.Errorf("the first of %d orders is %v", len(all), all[0])
	}
}
