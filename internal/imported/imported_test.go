package imported

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func numbered(prefix string, from, count int) (keys [][]byte) {
	for i := range count {
		keys = append(keys, fmt.Append(nil, prefix, from+i))
	}
	return keys
}

func TestAFullRecordLosesNoKeyAndLeavesLaterNumbersFree(t *testing.T) {
	record, began := &pb.ImportsRecord{}, map[string]uint64{}
	prefixes, next := []string{"load/", strings.Repeat("long", 1000), "invoice/"}, 1
	for i := range 200 {
		prefix, count := prefixes[i%len(prefixes)], 3
		if i%60 == 0 {
			count = MaxHashes / 2
		}
		f, keys := &pb.ImportedFile{Began: uint64(i)}, numbered(prefix, next, count)
		for _, key := range keys {
			f.Hashes, began[string(key)] = append(f.Hashes, Hash(key)), f.Began
		}
		slices.Sort(f.Hashes)
		Extend(f, keys...)
		Add(record, f)
		next += count
	}
	covers := func(key []byte, by uint64) bool {
		return slices.ContainsFunc(record.Files, func(f *pb.ImportedFile) bool { return f.Began <= by && MayHave(f, key) })
	}
	if size := proto.Size(record); size > MaxBytes || len(record.Files) == 200 {
		t.Errorf("the record has %d bytes and %d files", size, len(record.Files))
	}
	for key, ts := range began {
		if !covers([]byte(key), ts) {
			t.Fatalf("the record has lost that %.20s was imported at %d", key, ts)
		}
	}
	for _, key := range slices.Concat(numbered("load/", next, 1000), numbered("driver/", 1, 1000)) {
		if covers(key, 200) {
			t.Fatalf("the record covers the new key %s", key)
		}
	}
}

func TestARepeatedFileKeepsItsFirstTime(t *testing.T) {
	record := &pb.ImportsRecord{}
	for _, ts := range []uint64{2, 1, 3} {
		f := &pb.ImportedFile{Began: ts}
		Extend(f, []byte("a"))
		Add(record, f)
	}
	if len(record.Files) != 1 || record.Files[0].Began != 1 {
		t.Errorf("the record is %v", record)
	}
}

// A backup of an earlier release has such a record, though its cluster may have had imports before it kept one.
func TestARecordThatDoesNotSayWhereItBeginsMayLackAnyImport(t *testing.T) {
	for record, want := range map[*pb.ImportsRecord]timestamp.TS{
		{}: 0, {UnknownAfter: new(uint64(7))}: 0, {SinceFounding: true, UnknownAfter: new(uint64(7))}: 7, {SinceFounding: true}: timestamp.Max,
	} {
		if got := KnownUntil(record); got != want {
			t.Errorf("%v is known until %d, not %d", record, got, want)
		}
	}
}
