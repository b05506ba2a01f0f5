package history

import (
	"bytes"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
)

func sample() *History {
	odd := Key("\x00\xff\"\\é\n")
	return &History{
		Process: "p", Retention: 5, Banks: []Bank{{Prefix("b\xff"), 7}},
		Txns: []Txn{{StartTS: 1 << 63, Outcome: Unknown, Writes: []Write{{odd, ValueOf([]byte(odd))}, {"empty", ValueOf(nil)}, {Key: "gone"}},
			Strays: []Stray{{Key: odd, CommitTS: 2}}, Fates: []TS{2, 0, 2}}},
		Reads:       []Read{{Scan: &Span{}, Final: true}},
		Stamps:      []Stamp{{Interval{1, 2}, 3}},
		Conns:       []Conn{{Request: Request{Resume: 4, Filter: Filter{Span: Span{"a", odd}}}, From: 4, Events: []Event{Put(5, []byte(odd), make([]byte, 99))}}},
		Acks:        []Ack{{Consumer: "c"}},
		Horizons:    []Horizon{{TS: 1}},
		Collections: []Collection{{Force: true}},
		Audits:      []Audit{{Digest: 1<<64 - 1}},
		Goals:       []Goal{{What: "w"}},
		Faults:      []Fault{{Kind: "kill"}},
		Forgeries:   []Forgery{{Field: "f", TS: 1<<64 - 2}},
		Strains:     []Strain{{Lost: 1}},
		Pulses:      []Pulse{{TS: 2, Checkpoint: 1}},
		Positions:   []Position{{TS: 3, Stored: &Total{Digest: 1<<64 - 1}}},
		Phases:      []Phase{{Kind: Siege, LockedBytes: 1}},
	}
}

func encoded(t testing.TB) []byte {
	var b bytes.Buffer
	if err := sample().Encode(&b); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func TestFileKeepsEveryByte(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.gz")
	if err := sample().Save(path); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(path); err != nil || !reflect.DeepEqual(got, sample()) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestFileCutShortOrOfAnotherVersionIsRefused(t *testing.T) {
	whole := encoded(t)
	for n := range len(whole) - 1 {
		if _, err := Decode(bytes.NewReader(whole[:n])); err == nil {
			t.Fatalf("accepted the first %d bytes", n)
		}
	}
	newer := bytes.Replace(whole, []byte(`"Version":1`), []byte(`"Version":2`), 1)
	if _, err := Decode(bytes.NewReader(newer)); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Fatal(err)
	}
}

func TestSumFollowsTheDefinition(t *testing.T) {
	want := xxhash.Sum64String("\x00\x00\x00\x00\x00\x00\x01\x02P\x00\x00\x00\x03keyvalue")
	if got := Put(0x102, []byte("key"), []byte("value")).Digest; got != want {
		t.Fatalf("got %x, want %x", got, want)
	}
}

func TestPrefixCarriesPastHighBytes(t *testing.T) {
	for prefix, end := range map[Key]Key{"": "", "a": "b", "a\xff": "b", "\xff\xff": ""} {
		if got := Prefix(prefix); got != (Span{prefix, end}) {
			t.Errorf("Prefix(%s) = %v", prefix, got)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encoded(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := Decode(bytes.NewReader(data)); err == nil {
			if err := h.Encode(new(bytes.Buffer)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestAFilterOfPrefixesCoversOnlyWhatLiesUnderOne(t *testing.T) {
	f := Filter{Prefixes: [4]Key{"a/", "c/"}}
	if !f.Covers(Prefix("c/1")) || f.Covers(Span{"a/", "c0"}) || f.Covers(Span{}) || !(Filter{}).Covers(Span{}) {
		t.Errorf("%+v is wrong about what it covers", f)
	}
	if !f.Picks("c/1") || f.Picks("b") {
		t.Errorf("%+v is wrong about what it picks", f)
	}
}
