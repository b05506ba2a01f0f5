package sinks

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func discardOf(key []byte, ts uint64) *pb.SinkOrder {
	return &pb.SinkOrder{Kind: &pb.SinkOrder_Discard{Discard: &pb.SinkDiscard{Key: key, Ts: ts}}}
}

// filling asks to keep orders that take just under one sink's room.
func filling(name, origin string) *pb.SinkOrdersRequest {
	req := &pb.SinkOrdersRequest{Run: &pb.SinkRun{Name: name}, Origin: origin, Owns: true}
	for ts := range uint64(250) {
		req.Add = append(req.Add, discardOf(bytes.Repeat([]byte("k"), 1000), ts+1))
	}
	return req
}

func TestOrdersAreNumberedOnceAndStayWithinTheirRoom(t *testing.T) {
	r, reports := &pb.SinkRecords{}, &pb.SinksRecord{}
	for _, name := range []string{"a.0", "a.1", "b", "c"} {
		if err := Record(reports, &pb.SinkReport{Name: name, Process: "p"}, noon); err != nil {
			t.Fatal(err)
		}
	}
	own := func(why, name, origin string, want error) {
		t.Helper()
		before := proto.CloneOf(r)
		if err := Own(r, reports, filling(name, origin), noon); !errors.Is(err, want) || err != nil && !proto.Equal(r, before) {
			t.Errorf("%s: got %v, want %v and, with an error, no change", why, err, want)
		}
	}
	own("the first", "a.0", "x", nil)
	own("the same again", "a.0", "x", nil)
	if orders := Orders(r, filling("a.0", "x")).Part.Orders; len(orders) != 250 || orders[249].Number != 250 {
		t.Errorf("there are %d orders, up to number %d", len(orders), orders[len(orders)-1].Number)
	}
	own("another partition shares its room", "a.1", "y", pb.ErrRecordFull)
	own("another sink has its own", "b", "x", nil)
	own("until all is taken", "c", "x", pb.ErrRecordFull)
	own("a new destination takes the room of the last", "b", "z", nil)
	Delete(reports, "a.0", 0)
	own("and so does any sink that of a deleted name", "c", "x", nil)
	if Orders(r, filling("a.0", "x")).Part != nil || Orders(r, filling("b", "x")).Part != nil || Orders(r, filling("b", "z")).Part == nil {
		t.Error("other parts have gone than the retired ones")
	}
}

func TestAnyNumberOfDestinationsFitsInOneWrite(t *testing.T) {
	r, reports := &pb.SinkRecords{}, &pb.SinksRecord{}
	for i := range maxParts + 10 {
		req := &pb.SinkOrdersRequest{Run: &pb.SinkRun{Name: fmt.Sprintf("%060d", i)}, Origin: fmt.Sprintf("%064d", i), Owns: true}
		if err := Own(r, reports, req, noon); err != nil {
			t.Fatal(err)
		}
	}
	if len(r.Sinks) != maxParts || proto.Size(r)+maxOrderBytes > 1<<20 {
		t.Errorf("the record has %d sinks, and %d bytes without orders", len(r.Sinks), proto.Size(r))
	}
}
