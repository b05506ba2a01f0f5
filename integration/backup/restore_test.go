package backup

import (
	"context"
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func backupAt(t *testing.T, ts timestamp.TS) (dir string) {
	return backupOf(t, ts, map[string]string{"a": "1"})
}

// backupOf writes a location by hand, since no cluster can go back in time. It has one file.
func backupOf(t *testing.T, ts timestamp.TS, values map[string]string) (dir string) {
	dir, ctx := t.TempDir(), t.Context()
	origin := &pb.ArchiveOrigin{Cluster: 7, Ts: uint64(ts), Timelines: timeline.Chain{}.Begin(1, ts-1)}
	location, err := archive.Open(dir, "")
	must(t, err)
	must(t, location.Claim(ctx, origin.Cluster), location.Begin(ctx, origin))
	var file archive.Builder
	for _, key := range slices.Sorted(maps.Keys(values)) {
		file.Add(change.Block{}.Append(change.Change{TS: ts, Key: []byte(key), Value: []byte(values[key])}).First())
	}
	rows, err := location.WriteRows(ctx, ts, span.Span{}, &file)
	must(t, err)
	_, err = location.Complete(ctx, origin, []*pb.ArchiveRows{rows}, nil)
	must(t, err)
	return dir
}

// The backup is older than the defaults of both --gc-ttl and --max-hold.
func TestAMonthOldBackupIsRestoredOnceAndBackedUpAgainAtOnce(t *testing.T) {
	t.Parallel()
	r, next := start(t, cluster.Config{}), t.TempDir()
	old := backupAt(t, r.now().Add(-30*24*time.Hour))
	r.failToRestore(old)
	for _, n := range r.Stores { // So the next command cannot finish, however late it is stopped.
		n.Pause()
	}
	overtaken := r.begin("restore", "--from", old)
	overtaken.awaitLine("msg=restoring")
	must(t, overtaken.Process.Signal(syscall.SIGSTOP))
	for _, n := range r.Stores {
		n.Resume()
	}
	r.begin("restore", "--from", old).succeeds()

	log := r.begin("sink", "backup", "--name", "log", "--to", next)
	log.awaitLine("no backup that this log can follow")
	r.begin("backup", "--to", next).succeeds()
	r.begin("kv", "put", "b", "2").succeeds()
	log.kill()
	r.logUpToNow("log", next).succeeds()
	r.begin("backup", "check", "--from", next).succeeds()
	must(t, os.RemoveAll(next+"/log"))
	r.begin("backup", "check", "--from", next).fails(1, "its last segments are missing")

	must(t, overtaken.Process.Signal(syscall.SIGCONT))
	overtaken.fails(1, "another command has finished")
	r.wantRows(r.now(), map[string]string{"a": "1", "b": "2"})
}

// The reader has its timestamp and its routes before the restore begins, so only the stores can refuse it.
func TestAnEarlierTransactionCannotReadHalfARestore(t *testing.T) {
	t.Parallel()
	s, r, dir := start(t, cluster.Config{}), start(t, cluster.Config{}), t.TempDir()
	s.begin("kv", "put", "a", "replaced").succeeds()
	s.begin("backup", "--to", dir).succeeds()
	s.begin("kv", "put", "a", "latest").succeeds()
	s.logUpToNow("log", dir).succeeds()
	s.Stop()
	file := glob(t, dir, "log/*/*/*-*")[0]
	sound, err := os.ReadFile(file)
	must(t, err, os.WriteFile(file, make([]byte, len(sound)), 0o600))

	reader, err := r.db().Begin()
	must(t, err)
	_, err = reader.BatchGet(t.Context(), [][]byte{[]byte("b")})
	must(t, err)
	r.begin("restore", "--from", dir).fails(1, "is damaged")
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if got, err := reader.Get(brief, []byte("a")); err == nil {
		t.Errorf("amid the restore, the reader gets %q", got.Value)
	}
	must(t, os.WriteFile(file, sound, 0o600))
	r.begin("restore", "--from", dir).succeeds()
	r.wantRows(r.now(), map[string]string{"a": "latest"})
}
