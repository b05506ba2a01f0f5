package pb

import (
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
