package backup

import (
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

// backupAt writes a location by hand, since no cluster can go back in time. Its one row is a=1.
func backupAt(t *testing.T, ts timestamp.TS) (dir string) {
	dir, ctx := t.TempDir(), t.Context()
	origin := &pb.ArchiveOrigin{Cluster: 7, Ts: uint64(ts), Timelines: timeline.Chain{}.Begin(1, ts-1)}
	location, err := archive.Open(dir, "")
	must(t, err)
	must(t, location.Claim(ctx, origin.Cluster), location.Begin(ctx, origin))
	var row archive.Builder
	row.Add(change.Block{}.Append(change.Change{TS: ts, Key: []byte("a"), Value: []byte("1")}).First())
	rows, err := location.WriteRows(ctx, ts, span.Span{}, &row)
	must(t, err)
	_, err = location.Complete(ctx, origin, []*pb.ArchiveRows{rows})
	must(t, err)
	return dir
}

// The backup is older than the defaults of both --gc-ttl and --max-hold.
func TestAMonthOldBackupIsRestoredOnceAndBackedUpAgainAtOnce(t *testing.T) {
	t.Parallel()
	r, next := start(t, cluster.Config{}), t.TempDir()
	old := backupAt(t, r.now().Add(-30*24*time.Hour))
	overtaken := r.begin("restore", "--from", old)
	overtaken.awaitLine("msg=restoring")
	must(t, overtaken.Process.Signal(syscall.SIGSTOP))
	r.begin("restore", "--from", old).succeeds()

	log := r.begin("sink", "backup", "--name", "log", "--to", next)
	log.awaitLine("no backup that this log can follow")
	r.begin("backup", "--to", next).succeeds()
	r.begin("kv", "put", "b", "2").succeeds()
	log.kill()
	r.logUpToNow("log", next).succeeds()
	r.begin("backup", "check", "--from", next).succeeds()

	must(t, overtaken.Process.Signal(syscall.SIGCONT))
	if overtaken.Wait() != nil { // It succeeds if it had counted before it was stopped.
		overtaken.fails(1, "another command has finished")
	}
	r.wantRows(r.now(), map[string]string{"a": "1", "b": "2"})
}
