package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

type noMeter struct{}

func (noMeter) Begin(string, uint64) {}
func (noMeter) Add(uint64)           {}

// A rig writes a location by hand. Each partition of a log has one change at every timestamp.
type rig struct {
	*testing.T
	*Archive
	dir               string
	cluster, timeline uint64
	starts            []*pb.TimelineStart
}

func newRig(t *testing.T, cluster uint64) *rig {
	r := openRig(t, t.TempDir())
	r.cluster, r.timeline = cluster, 1
	must(t, r.Claim(t.Context(), cluster))
	return r
}

func openRig(t *testing.T, dir string) *rig {
	a, err := Open(dir, "")
	must(t, err)
	return &rig{T: t, Archive: a, dir: dir}
}

func (r *rig) begin(ts timestamp.TS) *pb.ArchiveOrigin {
	origin := &pb.ArchiveOrigin{Cluster: r.cluster, Ts: uint64(ts), Timelines: []*pb.Timeline{{Id: r.timeline}}}
	must(r, r.Begin(r.Context(), origin))
	return origin
}

func (r *rig) rows(ts timestamp.TS, start, end string) *pb.ArchiveRows {
	var b Builder
	b.Add(change.Block{}.Append(change.Change{TS: ts, Key: []byte(start + "1"), Value: fmt.Append(nil, r.cluster)}).First())
	rows, err := r.WriteRows(r.Context(), ts, span.Span{Start: []byte(start), End: []byte(end)}, &b)
	must(r, err, r.NoteProgress(r.Context(), ts, []*pb.ArchiveRows{rows}))
	return rows
}

func (r *rig) backUp(ts timestamp.TS) {
	_, err := r.Complete(r.Context(), r.begin(ts), []*pb.ArchiveRows{r.rows(ts, "m", ""), r.rows(ts, "", "m")}, nil)
	must(r, err)
}

// log writes a segment between each two of the timestamps.
func (r *rig) log(name string, partition, of uint32, cuts ...timestamp.TS) {
	slot := Slot{name, partition}
	_, number, err := r.LastSegment(r.Context(), slot)
	must(r, err)
	for i, until := range cuts[1:] {
		var b Builder
		for ts := cuts[i] + 1; ts <= until; ts++ {
			b.Add(change.Block{}.Append(change.Change{TS: ts, Key: fmt.Append(nil, "p", partition), Value: fmt.Append(nil, r.cluster)}).First())
		}
		number++
		file, err := r.WriteChanges(r.Context(), slot, number, &b)
		must(r, err, r.WriteSegment(r.Context(), slot, number, &pb.ArchiveSegment{
			Cluster: r.cluster, Partition: partition, Partitions: of, From: uint64(cuts[i]), Until: uint64(until), Changes: []*pb.ArchiveChanges{file},
			History: timeline.Position{Cluster: r.cluster, Timeline: r.timeline, TS: until}.String(), Timelines: r.starts,
		}))
	}
}

// restore reads all that a restore would, and returns the rows' keys and the changes' timestamps.
func (r *rig) restore(at timestamp.TS) (p *Plan, keys []string, changes []timestamp.TS, err error) {
	if p, err = r.Plan(r.Context(), 0, at); err != nil {
		return nil, nil, nil, err
	}
	for _, s := range p.Spans {
		block, readErr := r.ReadRows(r.Context(), s)
		for row := range block.Records() {
			keys = append(keys, string(row.Key()))
		}
		err = errors.Join(err, readErr)
	}
	for _, f := range p.Log {
		block, readErr := r.ReadChanges(r.Context(), f.ArchiveChanges)
		for c := range block.Records() {
			if f.From < c.TS() && c.TS() <= f.Until {
				changes = append(changes, c.TS())
			}
		}
		err = errors.Join(err, readErr)
	}
	slices.Sort(changes)
	return p, keys, changes, err
}

func (r *rig) wantRestore(at timestamp.TS, want string) {
	r.Helper()
	p, keys, changes, err := r.restore(at)
	got := fmt.Sprint(err)
	if err == nil {
		got = fmt.Sprint(p.Manifest.Origin.Ts, keys, changes, p.At)
	}
	if got != want && (err == nil || !strings.Contains(got, want)) {
		r.Errorf("a restore to %s gives %s, want %s", at, got, want)
	}
}

func (r *rig) problems() string {
	_, problems, err := r.Check(r.Context(), noMeter{})
	if err = errors.Join(append(problems, err)...); err != nil {
		return err.Error()
	}
	return ""
}

func (r *rig) paths() (paths []string) {
	must(r, fs.WalkDir(os.DirFS(r.dir), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func usual(t *testing.T, cluster uint64) *rig {
	r := newRig(t, cluster)
	r.backUp(10)
	r.log("log", 0, 2, 8, 11, 13, 15)
	r.log("log", 1, 2, 9, 12, 13, 14)
	return r
}

const usualRestore = "10 [1 m1] [11 11 12 12 13 13 14 14] 14"

func TestARestoreReachesAnyTimestampThatAllPartitionsHavePassed(t *testing.T) {
	t.Parallel()
	r := usual(t, 7)
	r.wantRestore(timestamp.Max, usualRestore)
	r.wantRestore(12, "10 [1 m1] [11 11 12 12] 12")
	r.wantRestore(10, "10 [1 m1] [] 10")
	r.wantRestore(15, "reach only 14")
	r.wantRestore(9, "the oldest backup")
	r.backUp(12)
	r.begin(13)
	r.log("another", 0, 1, 13, 16)
	r.wantRestore(timestamp.Max, "12 [1 m1] [13 13 14 14 15 16] 16")
	r.wantRestore(11, "10 [1 m1] [11 11] 11")
	if problems := r.problems(); problems != "" {
		t.Error(problems)
	}
}

// The files were written by usual(t, 7), in format 1. Never write them again.
func TestTheFirstFormatOpens(t *testing.T) {
	t.Parallel()
	openRig(t, "testdata/format-1").wantRestore(timestamp.Max, usualRestore)
}

func TestALogThatCannotBeFollowedIsNoReasonToRestoreLess(t *testing.T) {
	t.Parallel()
	for want, write := range map[string]func(*rig){
		"begins only at 11":            func(r *rig) { r.log("log", 0, 1, 11, 12) },
		"does not continue the backup": func(r *rig) { r.timeline = 2; r.log("log", 0, 1, 5, 8, 12) },
		"has nothing of partition 0/2": func(r *rig) { r.log("log", 1, 2, 9, 12) },
	} {
		r := newRig(t, 7)
		r.backUp(10)
		write(r)
		r.wantRestore(timestamp.Max, want)
		r.wantRestore(10, "10 [1 m1] [] 10")
		if problems := r.problems(); !strings.Contains(problems, want) {
			t.Errorf("the check says %q, want %q", problems, want)
		}
	}
}

func TestAnyFileThatIsMissingDamagedOrForeignIsAnError(t *testing.T) {
	t.Parallel()
	r, other := usual(t, 7), usual(t, 8)
	for i, path := range r.paths() {
		if strings.HasSuffix(path, "begun") { // A complete backup does not need it.
			continue
		}
		file := filepath.Join(r.dir, path)
		sound, err := os.ReadFile(file)
		foreign, otherErr := os.ReadFile(filepath.Join(other.dir, other.paths()[i]))
		must(t, err, otherErr)
		flipped := bytes.Clone(sound)
		flipped[len(flipped)-5] ^= 1
		for harm, content := range map[string][]byte{"missing": nil, "empty": {}, "cut": sound[:len(sound)-1], "flipped": flipped, "foreign": foreign} {
			if must(t, os.Remove(file)); content != nil {
				must(t, os.WriteFile(file, content, 0o600))
			}
			want := path
			switch {
			case harm == "foreign" && path == ownerPath:
				want = "is foreign"
			case harm == "missing" && strings.HasSuffix(path, "000000000001"):
				want = "begins only at"
			}
			// A log without its last segment is one that a sink was killed in the middle of writing.
			if harm != "missing" || !strings.HasSuffix(path, "000000000003") {
				if _, _, _, err := r.restore(timestamp.Max); err == nil || !strings.Contains(err.Error(), want) {
					t.Errorf("with %s %s, a restore says: %v", path, harm, err)
				}
				if problems := r.problems(); !strings.Contains(problems, want) {
					t.Errorf("with %s %s, the check says: %q", path, harm, problems)
				}
			}
			must(t, os.WriteFile(file, sound, 0o600))
		}
	}
}

func TestAManifestNeedsSpansThatTileAndFilesThatExist(t *testing.T) {
	t.Parallel()
	r := newRig(t, 7)
	origin := r.begin(10)
	low, high, wide, lost := r.rows(10, "", "m"), r.rows(10, "m", ""), r.rows(10, "c", ""), r.rows(10, "m", "")
	must(t, os.Remove(filepath.Join(r.dir, lost.File.Path)))
	for _, spans := range [][]*pb.ArchiveRows{{}, {low}, {high}, {low, wide}, {low, high, high}, {low, lost}} {
		if _, err := r.Complete(t.Context(), origin, spans, nil); err == nil {
			t.Fatalf("a manifest was written for %v", spans)
		}
	}
	r.wantRestore(10, "no complete backup")
	done, err := r.Progress(t.Context(), 10)
	must(t, err)
	_, err = r.Complete(t.Context(), origin, done, nil)
	must(t, err)
	r.wantRestore(10, "10 [1 m1] [] 10")
	if paths := r.paths(); len(paths) != 6 {
		t.Errorf("more than two data files, a page, and the three fixed files are left: %v", paths)
	}
	if err := r.Claim(t.Context(), 8); !IsFinal(err) {
		t.Errorf("another cluster's claim: %v", err)
	}
}

func TestPruningKeepsWhatRestoresAndTheSinkNeed(t *testing.T) {
	t.Parallel()
	r := usual(t, 7)
	r.begin(11)
	r.backUp(12)
	r.backUp(20)
	r.begin(21)
	prune := func(keep Retention) error {
		p, err := r.PlanPruning(t.Context(), keep)
		must(t, err)
		return r.Prune(t.Context(), p, noMeter{})
	}
	must(t, prune(Retention{Since: 11}))
	r.wantRestore(11, "10 [1 m1] [11 11] 11")

	before := r.paths()
	p, _, _, _ := r.restore(12)
	file := filepath.Join(r.dir, p.Spans[0].File.Path)
	must(t, os.Rename(file, file+"x"))
	if err := prune(Retention{Backups: 2, Since: timestamp.Max}); err == nil || len(r.paths()) != len(before) {
		t.Fatalf("pruning went on, though the oldest backup to keep is damaged: %v", err)
	}
	must(t, os.Rename(file+"x", file), prune(Retention{Backups: 2, Since: timestamp.Max}))
	r.wantRestore(11, "the oldest backup")
	r.wantRestore(14, "12 [1 m1] [13 13 14 14] 14")

	must(t, prune(Retention{Since: timestamp.Max}))
	r.wantRestore(timestamp.Max, "20 [1 m1] [] 20")
	// The owner, five files of the last backup, the one that is under way, and the last segment of each partition with its data.
	if paths, problems := r.paths(), r.problems(); len(paths) != 11 || problems != "" {
		t.Errorf("left %v, with problems %q", paths, problems)
	}
}

func TestARestoredClusterAcceptsOnlyThePositionsThatItHolds(t *testing.T) {
	t.Parallel()
	r := newRig(t, 7)
	r.backUp(10)
	r.log("log", 0, 1, 10, 20)
	r.timeline = 2
	r.log("log", 0, 1, 20, 30, 40)
	r.timeline = 3
	r.log("log", 0, 1, 40, 50)
	p, _, _, err := r.restore(35)
	must(t, err)
	own := timeline.Chain{{Id: 90, Began: 5, Settled: 60, Mark: 70}}
	cluster := timeline.Cluster{ID: 7, Timelines: own.Inherit(p.Parent.Timelines, 35, 91).Begin(92, 70), Horizon: 10, Now: 80}
	for _, c := range []struct {
		timeline    uint64
		settled, ts timestamp.TS
		want        string
	}{
		{1, 10, 20, "accepted"}, {1, 18, 22, "recounted"}, {2, 30, 35, "accepted"},
		{2, 30, 36, "refused"}, {3, 30, 45, "refused"}, {90, 12, 15, "refused"}, {90, 55, 60, "refused"},
	} {
		got := "accepted"
		if window, err := cluster.Judge(timeline.Position{Cluster: 7, Timeline: c.timeline, TS: c.ts, Settled: c.settled, Mark: c.ts, Keys: "k"}); err != nil {
			got = "refused"
		} else if window != nil {
			got = "recounted"
		}
		if got != c.want {
			t.Errorf("%+v is %s", c, got)
		}
	}
}

// The log was down from 20 on, and the cluster restarted at 50 and at 70.
func TestARestoredClusterAcceptsThePositionsOfRunsThatItsLogSleptThrough(t *testing.T) {
	t.Parallel()
	r := newRig(t, 7)
	r.backUp(10)
	r.log("log", 0, 1, 10, 20)
	r.timeline, r.starts = 3, timeline.Chain{}.Begin(1, 0).Raise(45, 50).Begin(2, 50).Raise(65, 70).Begin(3, 70).Starts()
	r.log("log", 0, 1, 20, 80, 90)
	p, _, _, err := r.restore(85)
	must(t, err)
	cluster := timeline.Cluster{ID: 7, Timelines: timeline.Chain{{Id: 90, Mark: 100}}.Inherit(p.Parent.Timelines, 85, 91).Begin(92, 100), Horizon: 10, Now: 110}
	for _, c := range []struct {
		timeline uint64
		ts       timestamp.TS
		held     bool
	}{{1, 44, true}, {2, 64, true}, {3, 84, true}, {1, 60, false}, {2, 80, false}, {3, 89, false}} {
		window, err := cluster.Judge(timeline.Position{Cluster: 7, Timeline: c.timeline, TS: c.ts, Settled: c.ts - 2, Mark: c.ts, Keys: "k"})
		if window != nil || (err == nil) != c.held {
			t.Errorf("%+v got %v, %v", c, window, err)
		}
	}
}

func seal(b []byte) []byte { return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli)) }

func TestALaterFormatIsNamed(t *testing.T) {
	if err := decode(seal([]byte(magic+"\x02C")), &pb.ArchiveOwner{}); err == nil || !strings.Contains(err.Error(), "has format 2") {
		t.Error(err)
	}
}

// FuzzFiles gives its input the right checksum, or it would never get past that.
func FuzzFiles(f *testing.F) {
	must(f, filepath.WalkDir("testdata/format-1", func(path string, _ fs.DirEntry, err error) error {
		if b, err := os.ReadFile(path); err == nil {
			f.Add(b[:len(b)-crc32.Size])
		}
		return err
	}))
	f.Fuzz(func(t *testing.T, b []byte) {
		data, index, last := &pb.ArchiveData{}, &pb.ArchiveIndex{}, &pb.ArchiveSegment{}
		manifest := &pb.ArchiveManifest{}
		for _, m := range []proto.Message{&pb.ArchiveOwner{}, &pb.ArchiveOrigin{}, manifest, data, index, last} {
			if decode(seal(bytes.Clone(b)), m) != nil {
				continue
			}
			again, err := encode(m)
			same := m.ProtoReflect().New().Interface()
			if must(t, err, decode(again, same)); !proto.Equal(m, same) {
				t.Errorf("%v reads back as %v", m, same)
			}
		}
		visited := false
		if err := expand(data, &pb.ArchiveSum{RawBytes: 1 << 12}, func(_, r change.Record) bool { return len(r.Change().Key) > 0 }, func(change.Record) { visited = true }); err == nil && visited {
			t.Error("changes have passed for none")
		}
		if checkTiling(index.Spans) == nil && len(slices.DeleteFunc(index.Spans, func(s *pb.ArchiveRows) bool { return !s.Span().Contains([]byte("m")) })) != 1 {
			t.Error("a tiling does not have a key exactly once")
		}
		c := Contents{Logs: []*Log{{Partitions: last.Partitions, segments: map[uint32][]segment{last.Partition: {{last, 1}}}}}}
		if reached := c.Reach(10); reached != 10 && reached != timestamp.TS(last.Until) {
			t.Errorf("%v reaches %s", last, reached)
		}
	})
}

// Such a log is d2c6d7c4's, or that of a sink which the cluster did not answer in time.
func TestARestoredClusterAcceptsASoundPositionThoughItsLogLacksTheRestarts(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A restored cluster can refuse a sound position if its log lacks the times of restarts", "a sound position is refused") {
		return
	}
	r := newRig(t, 7)
	r.backUp(10)
	r.log("log", 0, 1, 10, 20)
	r.timeline = 3
	r.log("log", 0, 1, 20, 80, 90)
	p, _, _, err := r.restore(85)
	must(t, err)
	cluster := timeline.Cluster{ID: 7, Timelines: timeline.Chain{{Id: 90, Mark: 100}}.Inherit(p.Parent.Timelines, 85, 91).Begin(92, 100), Horizon: 10, Now: 110}
	if _, err := cluster.Judge(timeline.Position{Cluster: 7, Timeline: 1, TS: 44, Settled: 42, Mark: 44, Keys: "k"}); err != nil {
		t.Errorf("a sound position is refused: %v", err)
	}
}
