package pb

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

func FuzzAFeedBatchIsReadAsProtobufWouldReadIt(f *testing.F) {
	seed, err := proto.Marshal(&FeedBatch{Changes: []byte("changes"), Rows: []byte("rows"), Checkpoint: &FeedCheckpoint{Ts: 9}, End: true})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add(append(seed, seed...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want FeedBatch
		err, wantErr := got.Unmarshal(data), proto.Unmarshal(data, &want)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(&got, &want) {
			t.Fatalf("got %v, %v; want %v, %v", &got, err, &want, wantErr)
		}
	})
}

func FuzzAHistoryResponseIsReadAsProtobufWouldReadIt(f *testing.F) {
	for _, changes := range []string{"", "few", strings.Repeat("many", 100)} {
		want := &HistoryResponse{Changes: []byte(changes), Count: 3, Unread: []*HistoryPart{{Start: []byte("k")}}}
		frames, err := want.MarshalFrames()
		got := new(HistoryResponse)
		if err = errors.Join(err, proto.Unmarshal(frames.Materialize(), got)); err != nil || !proto.Equal(got, want) || string(got.Changes) != changes {
			f.Fatalf("got %v, %v; want %v", got, err, want)
		}
		f.Add(frames.Materialize())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want HistoryResponse
		err, wantErr := got.Unmarshal(data), proto.Unmarshal(data, &want)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(&got, &want) {
			t.Fatalf("got %v, %v; want %v, %v", &got, err, &want, wantErr)
		}
	})
}

func TestALastingBatchIsReadAsAnyOther(t *testing.T) {
	want := &FeedBatch{Checkpoint: &FeedCheckpoint{Ts: 9}}
	frames, err := LastingBatch{Batch: want, Changes: []byte("changes")}.MarshalFrames()
	want.Changes = []byte("changes")
	got := new(FeedBatch)
	if err = errors.Join(err, got.Unmarshal(frames.Materialize())); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}
