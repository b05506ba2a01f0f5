package archive

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// harm overwrites a file, or with nil removes it.
func (r *rig) harm(path string, content []byte) (mend func()) {
	file := filepath.Join(r.dir, path)
	sound, err := os.ReadFile(file)
	if must(r, err, os.Remove(file)); content != nil {
		must(r, os.WriteFile(file, content, 0o600))
	}
	return func() { must(r, os.WriteFile(file, sound, 0o600)) }
}

func (r *rig) keepLatest(backups int) {
	r.Helper()
	p, err := r.PlanPruning(r.Context(), Retention{Backups: backups, Since: timestamp.Max})
	must(r, err)
	must(r, r.Prune(r.Context(), p, noMeter{}))
}

func (r *rig) wantRefusal(want string) {
	r.Helper()
	r.wantRestore(timestamp.Max, want)
	if problems := r.problems(); !strings.Contains(problems, want) {
		r.Errorf("the check says %q, want %q", problems, want)
	}
}

func TestADamagedBackupIsNotOneOfThoseThatPruningKeeps(t *testing.T) {
	t.Parallel()
	r := usual(t, 7)
	r.backUp(12)
	r.backUp(14)
	r.harm(backupDir(14)+"manifest", []byte("damaged"))
	r.keepLatest(2)
	r.wantRestore(11, "10 [1 m1] [11 11] 11")
}

func TestPruningKeepsTheChangesOfADamagedSegmentThatABackupNeeds(t *testing.T) {
	t.Parallel()
	for backup, number := range map[timestamp.TS]uint64{10: 1, 12: 2} {
		r := newRig(t, 7)
		r.backUp(backup)
		r.log("log", 0, 1, 8, 11, 13, 15)
		mend := r.harm(Slot{"log", 0}.segmentPath(number), []byte("damaged"))
		r.keepLatest(1)
		if mend(); r.problems() != "" {
			t.Error(r.problems())
		}
	}
}

func TestLaterDataFilesShowThatTheLastSegmentsAreMissing(t *testing.T) {
	t.Parallel()
	r, slot := usual(t, 7), Slot{"log", 0}
	r.harm(slot.segmentPath(3), nil)
	r.wantRestore(timestamp.Max, "10 [1 m1] [11 11 12 12 13 13] 13") // A kill of the sink leaves the same files.
	r.harm(slot.segmentPath(2), nil)
	r.wantRefusal(slot.segmentPath(2) + " is missing")
	r.wantRestore(11, "10 [1 m1] [11 11] 11")
}

func TestALogThatHasLostItsEndIsNoReasonToRestoreLess(t *testing.T) {
	t.Parallel()
	r := usual(t, 7)
	for partition := range uint32(2) {
		last, _, err := r.LastSegment(t.Context(), Slot{"log", partition})
		must(t, err, r.NoteEnd(t.Context(), Slot{"log", partition}, last))
		r.wantRestore(timestamp.Max, usualRestore)
	}
	for _, pattern := range []string{Slot{"log", 0}.segmentPath(3) + "*", "log"} {
		lost, err := filepath.Glob(filepath.Join(r.dir, pattern))
		for _, path := range lost {
			must(t, err, os.RemoveAll(path))
		}
		r.wantRefusal(`log "log" had reached 14`)
	}
	r.wantRestore(10, "10 [1 m1] [] 10")
	r.backUp(14)
	r.wantRestore(timestamp.Max, "14 [1 m1] [] 14")
}

func TestAPartitionThatHasStoppedIsNoReasonToRestoreLess(t *testing.T) {
	t.Parallel()
	r, number, end := usual(t, 7), uint64(3), timestamp.TS(15)
	goOn := func(d time.Duration) {
		number++
		must(t, r.WriteSegment(t.Context(), Slot{"log", 0}, number, &pb.ArchiveSegment{Cluster: 7, Partitions: 2, From: uint64(end), Until: uint64(end.Add(d))}))
		end = end.Add(d)
	}
	for range 5 {
		goOn(5 * time.Second)
	}
	r.wantRestore(timestamp.Max, usualRestore)
	goOn(time.Hour)
	r.wantRefusal(`partition 1/2 of log "log" ends at 14`)
	r.wantRestore(14, usualRestore)
	r.backUp(20)
	r.wantRefusal(`partition 1/2 of log "log" ends at 14`)
	r.backUp(end)
	r.wantRestore(timestamp.Max, end.String()+" [1 m1] [] "+end.String())
}

func TestPruningRefusesATimeInTheFuture(t *testing.T) {
	t.Parallel()
	r := usual(t, 7)
	yesterday := timestamp.TS(time.Now().Add(-24 * time.Hour).UnixNano())
	if _, err := r.PlanPruning(t.Context(), Retention{Since: yesterday}); err == nil || !strings.Contains(err.Error(), "future") {
		t.Errorf("a time in Unix nanoseconds gets %v", err)
	}
}

func TestALostDataFileOfTheLogNamesTheLastTimeThatCanBeRestored(t *testing.T) {
	t.Parallel()
	r := usual(t, 7)
	p, err := r.Plan(t.Context(), 0, timestamp.Max)
	must(t, err)
	for _, f := range p.Log {
		last := max(10, timestamp.TS(f.First-1))
		mend := r.harm(f.File.Path, nil)
		r.wantRestore(timestamp.Max, "give --at "+last.String())
		if p, _, _, err := r.restore(last); err != nil || p.At != last {
			t.Errorf("without %s, a restore to %s says %v", f.File.Path, last, err)
		}
		if problems, want := r.problems(), "its changes come after "+Moment(timestamp.TS(f.First-1)); !strings.Contains(problems, want) {
			t.Errorf("without %s, the check says %q, want %q", f.File.Path, problems, want)
		}
		mend()
	}
	for _, f := range p.Log {
		if f.First > 12 {
			r.harm(f.File.Path, nil)
		}
	}
	r.wantRestore(timestamp.Max, "give --at 12")
}

func TestTheCheckReadsAllThatASwitchoverNeeds(t *testing.T) {
	t.Parallel()
	r, ctx := usual(t, 7), t.Context()
	others := r.paths()
	var ids Builder
	ids.Add(change.Block{}.Append(change.Change{TS: 12, Key: []byte("id")}).First())
	file, err := r.WriteCarried(ctx, 14, span.Span{}, &ids)
	must(t, err)
	_, err = r.BeginDemotion(ctx)
	carried := &pb.ArchiveCarried{Ids: &IDs{Files: []*pb.ArchiveIDFile{{File: file.File, Sum: file.Sum}}}}
	must(t, err, r.CompleteDemotion(ctx, &pb.ArchiveOrigin{Cluster: 7, Ts: 14, Carried: carried}), r.NoteStandby(ctx, &pb.ArchiveStandby{Cluster: 8, Backup: 10}, 1))
	needed := slices.DeleteFunc(r.paths(), func(path string) bool { return slices.Contains(others, path) })
	if problems := r.problems(); problems != "" || len(needed) != 4 {
		t.Fatalf("with %v sound, the check says %q", needed, problems)
	}
	for _, path := range needed {
		mend := r.harm(path, []byte("damaged"))
		if problems := r.problems(); !strings.Contains(problems, path) {
			t.Errorf("with %s damaged, the check says %q", path, problems)
		}
		mend()
	}
}
