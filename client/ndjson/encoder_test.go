package ndjson_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/ndjson"
	"github.com/rangefeed/rangefeed/internal/change"
)

func TestEachEventsLine(t *testing.T) {
	const ts = 471534560870400001
	var out bytes.Buffer
	for _, b := range []client.Batch{
		{Rows: client.Block(nil).Append(change.Change{Key: []byte("load/3"), Value: []byte("open")}),
			Progress: &client.Progress{After: []byte{0xff}, RangesDone: 1, Ranges: 4}},
		{Changes: client.Block(nil).
			Append(change.Change{TS: ts, Key: []byte("load/17")}).
			Append(change.Change{TS: ts, Key: []byte("bid/90"), Delete: true}),
			Before:     client.Block(nil).Append(change.Change{Delete: true}).Append(change.Change{}),
			Checkpoint: &client.Checkpoint{TS: 471534560876953600, Sum: client.Sum{Count: 2, Digest: 0xabc}}},
		{Heartbeat: &client.Heartbeat{}},
		{Heartbeat: &client.Heartbeat{Range: 88, Store: 5, Cause: "lock", Txn: 7}},
		{},
	} {
		if err := ndjson.Write(&out, b); err != nil {
			t.Fatal(err)
		}
	}
	want := `{"type":"row","key":"load/3","value":"open"}
{"type":"progress","after_base64":"/w==","ranges_done":1,"ranges":4}
{"type":"change","ts":"471534560870400001","op":"put","key":"load/17","value":""}
{"type":"change","ts":"471534560870400001","op":"delete","key":"bid/90","before":""}
{"type":"checkpoint","ts":"471534560876953600","time":"2027-01-01T00:00:00.025Z","count":2,"digest":"0000000000000abc"}
{"type":"heartbeat","held_by":null}
{"type":"heartbeat","held_by":{"range":88,"store":5,"cause":"lock","txn":"7"}}
`
	if out.String() != want {
		t.Fatalf("got\n%swant\n%s", &out, want)
	}
}

// largestWrite shows how much the encoder buffered.
type largestWrite struct {
	bytes.Buffer
	largest int
}

func (w *largestWrite) Write(p []byte) (int, error) {
	w.largest = max(w.largest, len(p))
	return w.Buffer.Write(p)
}

func FuzzBytesSurviveInASmallBuffer(f *testing.F) {
	for _, seed := range []string{"", "plain text, longer than a word", "\x00\x1f\"\\\n\x7f", "1234567\"", "12345678\\", " !#[]é\u2028😀", "\xff", "ok\xc3", "\xed\xa0\x80"} {
		f.Add([]byte(seed), uint16(1))
		f.Add([]byte(seed), uint16(40_000))
	}
	f.Fuzz(func(t *testing.T, seed []byte, repeat uint16) {
		value := bytes.Repeat(seed[:min(len(seed), 64)], int(repeat))
		var out largestWrite
		if err := ndjson.Write(&out, client.Batch{Changes: client.Block(nil).Append(change.Change{Key: []byte("k"), Value: value})}); err != nil {
			t.Fatal(err)
		}
		var line struct {
			Value  *string
			Base64 []byte `json:"value_base64"`
		}
		if err := json.Unmarshal(out.Bytes(), &line); err != nil || bytes.Count(out.Bytes(), []byte("\n")) != 1 {
			t.Fatalf("%.200q: %v", out.Bytes(), err)
		}
		got := line.Base64
		if line.Value != nil {
			got = []byte(*line.Value)
		}
		if !bytes.Equal(got, value) || (line.Value != nil) != utf8.Valid(value) || out.largest > 100<<10 {
			t.Fatalf("%.200q became %.200q, in writes of up to %d bytes", value, out.Bytes(), out.largest)
		}
	})
}

func BenchmarkWrite(b *testing.B) {
	for _, tc := range [][2]string{{"text", "abcdefghij"}, {"json", `{"a":"bc",`}, {"binary", "\xff\x00abcdefgh"}} {
		b.Run(tc[0], func(b *testing.B) {
			const changes = 400
			var block client.Block
			for i := range changes {
				block = block.Append(change.Change{TS: client.Timestamp(1<<58 + i/2), Key: fmt.Appendf(nil, "load/%012d", i), Value: []byte(strings.Repeat(tc[1], 25))})
			}
			for b.Loop() {
				_ = ndjson.Write(io.Discard, client.Batch{Changes: block})
			}
			b.ReportMetric(float64(b.N*changes)/b.Elapsed().Seconds(), "changes/s")
		})
	}
}
