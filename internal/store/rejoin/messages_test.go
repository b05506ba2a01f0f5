package rejoin

import (
	"reflect"
	"testing"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// fuzzCodec checks that whole survives its encoding, that no prefix of that is accepted,
// and that whatever else is accepted survives being encoded again.
func fuzzCodec[T interface{ Message() *peers.Message }](f *testing.F, whole T, read func(*peers.Message) (T, error)) {
	survives := func(t testing.TB, want T) {
		if got, err := read(want.Message()); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%+v came back as %+v: %v", want, got, err)
		}
	}
	survives(f, whole)
	body := whole.Message().Context
	for n := range body {
		if _, err := read(&peers.Message{Context: body[:n]}); err == nil {
			f.Fatalf("%d bytes of %d were accepted", n, len(body))
		}
	}
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if got, err := read(&peers.Message{Context: body}); err == nil {
			survives(t, got)
		}
	})
}

func FuzzAQueryIsRefusedOrEncodesBackToItself(f *testing.F) {
	fuzzCodec(f, Query{Range: 1, To: 2, From: 3, Incarnation: 4, Committed: logstore.Position{Term: 5, Index: 6}}, ReadQuery)
}

func FuzzAnAnswerIsRefusedOrEncodesBackToItself(f *testing.F) {
	fuzzCodec(f, Answer{
		Range: 1, To: 2, From: 3, Incarnation: 4, Destroyed: true, Term: 5, AppliedTerm: 6,
		LogEnd: logstore.Position{Term: 7, Index: 8}, Acked: logstore.Position{Term: 9, Index: 10},
		Members:       &pb.Range{ConfVersion: 11, Voters: []uint64{1, 2, 3}},
		ProposedJoint: &pb.Range{ConfVersion: 12, Voters: []uint64{1, 2, 3, 4}, Incoming: []uint64{4}, Outgoing: []uint64{1}},
	}, ReadAnswer)
}

func TestAnAnswerMayPlaceItsRange(t *testing.T) {
	want := Answer{Range: 1, Version: 2, Start: "k"}
	if got, err := ReadAnswer(want.Message()); err != nil || got != want {
		t.Fatalf("%+v came back as %+v: %v", want, got, err)
	}
}
