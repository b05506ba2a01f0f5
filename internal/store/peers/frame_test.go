package peers

import (
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/support"
)

func someEntries(after uint64) []*raftpb.Entry {
	return []*raftpb.Entry{
		{Index: new(after + 1), Term: new(uint64(6))},
		{Index: new(after + 2), Term: new(uint64(7)), Data: []byte{1, 2}},
	}
}

func FuzzAFrameIsRefusedOrEncodesBackToItself(f *testing.F) {
	whole := (&Frame{
		Header: support.Header{From: support.Process{Store: 1, Incarnation: 2}, To: 3, Seq: 4, Urgent: true},
		Grants: []Grant{{1, 2, 3}},
		Messages: []Message{
			{Kind: KindFrozen, Range: 1, To: 2},
			{Kind: KindRejoinAnswer, Range: 1, To: 2, Context: []byte("body")},
			{RaftType: raftpb.MsgApp, Index: 9, Context: []byte("x"), Entries: someEntries(9)},
		},
	}).Encode()
	for n := range whole {
		if _, err := DecodeFrame(whole[:n]); err == nil {
			f.Errorf("the first %d of %d bytes passed for a frame", n, len(whole))
		}
	}
	f.Add(whole)
	f.Add(append(whole, 0))
	f.Fuzz(func(t *testing.T, b []byte) {
		frame, err := DecodeFrame(b)
		if err != nil {
			return
		}
		if again, err := DecodeFrame(frame.Encode()); err != nil || !reflect.DeepEqual(again, frame) {
			t.Fatalf("%+v came back as %+v, %v", frame, again, err)
		}
	})
}
