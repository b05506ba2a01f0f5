package change

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
)

func sample() Block {
	return Block(nil).
		Append(Change{TS: 1, Key: []byte("b"), Value: []byte("v")}).
		Append(Change{TS: 258, Key: []byte("a"), Delete: true}).
		Append(Change{TS: 258, Key: []byte("aa")})
}

// Consumers in other languages compute the digest from its description.
func TestDigestIsAsDocumented(t *testing.T) {
	var want, got Sum
	for _, hashed := range []string{
		"\x00\x00\x00\x00\x00\x00\x00\x01P\x00\x00\x00\x01bv",
		"\x00\x00\x00\x00\x00\x00\x01\x02D\x00\x00\x00\x01a",
		"\x00\x00\x00\x00\x00\x00\x01\x02P\x00\x00\x00\x02aa",
	} {
		want = want.Plus(Sum{1, xxhash.Sum64String(hashed)})
	}
	for r := range sample().Records() {
		got.Add(r)
	}
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestRecordsSortByTimestampThenKey(t *testing.T) {
	records := slices.Collect(sample().Records())
	for i, a := range records {
		for j, b := range records {
			if got := Compare(a, b); got < 0 != (i < j) || got > 0 != (i > j) {
				t.Errorf("Compare(%q, %q) = %d", a, b, got)
			}
		}
	}
}

func TestCheckAcceptsOnlyWholeRecords(t *testing.T) {
	b, whole := sample(), 0
	for n := range len(b) + 1 {
		if b[:n].Check() == nil {
			whole++
		}
	}
	if whole != 4 {
		t.Errorf("%d prefixes of three records passed, want 4", whole)
	}
	if Block(nil).Append(Change{Key: []byte("k"), Value: []byte("v"), Delete: true}).Check() == nil {
		t.Error("a delete with a value passed")
	}
}

func FuzzCheckedBlockEncodesBackToItself(f *testing.F) {
	f.Add([]byte(sample()))
	f.Add([]byte("\x00\x00\x00\x0d\x00\x00\x00\x00\x00\x00\x00\x01P\xff\xff\xff\xff"))
	f.Add([]byte("\x00\x00\x00\x0d\x00\x00\x00\x00\x00\x00\x00\x01X\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, b []byte) {
		if Block(b).Check() != nil {
			return
		}
		var again Block
		for r := range Block(b).Records() {
			again = again.Append(r.Change())
		}
		if !bytes.Equal(again, b) {
			t.Fatalf("%q came back as %q", b, again)
		}
	})
}

func TestAPartitionCoversAnotherOnlyIfItHasAllItsKeys(t *testing.T) {
	all := []Partition{{}}
	for of := range uint32(9) {
		for index := range of {
			all = append(all, Partition{index, of})
		}
	}
	for _, p := range all {
		for _, o := range all {
			want := true
			for hash := range uint64(64) {
				want = want && (p.HasHash(hash) || !o.HasHash(hash))
			}
			if p.Covers(o) != want {
				t.Errorf("%v covers %v: %v", p, o, !want)
			}
		}
	}
}
