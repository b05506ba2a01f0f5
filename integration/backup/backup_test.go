package backup

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestABackupUnderLoadSurvivesAKillAndChangesOfRangesAndStores(t *testing.T) {
	t.Parallel()
	s, dir, ctx := start(t, cluster.Config{}), t.TempDir(), t.Context()
	s.fill()
	stop := s.write()
	first := s.begin("backup", "--to", dir, "--rate", "128KiB")
	first.awaitLine("time_left=")
	await(t, "progress", func() bool { return len(glob(t, dir, "full/*/progress/[A-Z0-9]*")) > 0 })
	first.kill()
	killed := s.now()
	s.begin("backup", "check", "--from", dir).fails(1, "no complete backup")
	s.begin("gc", "--horizon", killed.String()).fails(1, "rangefeed-backup")

	second := s.begin("backup", "--to", dir, "--rate", "400KiB", "--json")
	second.awaitLine("backing up")
	must(t, s.admin.Split(ctx, key(2500), key(5200)))
	_, err := s.admin.Merge(ctx, key(3000))
	must(t, err)
	s.Stores[0].Pause()
	taken := second.succeeds()
	if taken.TS > killed {
		t.Errorf("the backup was not resumed:\n%s", second.stderr())
	}
	s.Stores[0].Resume()
	stop()
	s.wantNoHoldOfABackup()
	s.begin("backup", "check", "--from", dir).succeeds()
	want := s.rows(taken.TS)
	s.Stop()

	restored := start(t, cluster.Config{Stores: 4})
	restored.begin("restore", "--from", dir).succeeds()
	restored.wantRows(restored.now(), want)
	restored.wantNoHoldOfABackup()
}

func TestTheLogRestoresToAnyTimeAndConsumersCarryOn(t *testing.T) {
	t.Parallel()
	restoreFromLog(t, t.TempDir())
}

// restoreFromLog starts both clusters first, so that the new one has handed out checkpoints for the very times that it is given.
func restoreFromLog(t *testing.T, location string, env ...string) {
	s, restored, ctx := start(t, cluster.Config{}, env...), start(t, cluster.Config{}, env...), t.Context()
	early := make(chan error, 1)
	reading, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() {
		_, _, err := readToTheEnd(reading, restored.feed, client.Options{Snapshot: true})
		early <- err
	}()
	s.fill()
	s.putLargest("backed up")
	must(t, s.feed.Ack(ctx, "billing", s.now()))
	stop := s.write()
	log := func(partition string, more ...string) *command {
		return s.begin(append([]string{"sink", "backup", "--name", "log", "--to", location, "--interval", "200ms", "--partition", partition}, more...)...)
	}
	s.begin("backup", "--to", location).succeeds()
	first := log("0/2")
	taken := s.begin("backup", "--to", location, "--json").succeeds()
	second := log("1/2")
	first.kill()
	await(t, "the second partition", func() bool {
		_, err := s.feed.Consumer(ctx, "log.1")
		return err == nil
	})
	s.crashAndRestart() // The log goes on in a new timeline.
	stop()
	successor := log("1/2")
	second.fails(1, "another copy")
	successor.kill()
	s.putLargest("logged")
	position := s.now()
	s.begin("kv", "put", "empty", "").succeeds()
	at := s.now()
	s.begin("kv", "put", "a", "lost").succeeds()
	end := s.now()
	log("0/2", "--until", end.String()).succeeds()
	log("1/2", "--until", end.String()).succeeds()
	s.begin("backup", "prune", "--from", location, "--keep", "1").succeeds()
	s.begin("backup", "check", "--from", location).succeeds()
	if listed := s.begin("backup", "list", "--from", location, "--json").succeeds().Backups; len(listed) != 1 || listed[0].TS != taken.TS || listed[0].Until != end {
		t.Errorf("after pruning, the list is %+v", listed)
	}

	restored.begin("restore", "--from", location, "--at", (taken.TS-1).String()).fails(1, "the oldest backup")
	restored.begin("restore", "--from", location, "--at", (end+1).String()).fails(1, "reach only "+end.String())
	result := restored.begin("restore", "--from", location, "--at", at.String(), "--json").succeeds()
	if result.Backup != taken.TS || result.At != at || len(result.Losses) != 1 {
		t.Fatalf("restored %+v", result)
	}
	restored.wantRows(restored.now(), s.rows(at))
	restored.wantRows(taken.TS, s.rows(taken.TS))
	defer time.AfterFunc(stepTimeout, giveUp).Stop()
	if err := <-early; !errors.As(err, new(*client.HistoryDivergedError)) {
		t.Errorf("a feed that had begun on the empty cluster ends with: %v", err)
	}

	history := map[client.Timestamp]string{}
	for _, ts := range []client.Timestamp{taken.TS, position, end} {
		var err error
		_, history[ts], err = read(ctx, s.feed, client.Options{From: new(taken.TS - 1), Until: &ts})
		must(t, err)
	}
	for _, from := range []client.Timestamp{taken.TS, position} {
		o := client.Options{From: &from, History: history[from], Until: &at}
		want, _, wantErr := read(ctx, s.feed, o)
		got, _, err := read(ctx, restored.feed, o)
		if must(t, wantErr, err); !bytes.Equal(got, want) || len(got) == 0 {
			t.Errorf("from %s the restored feed has %d bytes, which differ from the original's %d", from, len(got), len(want))
		}
	}
	if _, _, err := read(ctx, restored.feed, client.Options{From: &end, History: history[end], Until: &end}); !errors.As(err, new(*client.HistoryDivergedError)) {
		t.Errorf("a position beyond the restore: %v", err)
	}
	restored.begin("kv", "put", "a", "new").succeeds()
	restored.begin("tail", "--consumer", "unknown", "--until", restored.now().Add(time.Second).String()).fails(1, "restored")
	tail := []string{"tail", "--consumer", "billing", "--until", restored.now().String()}
	restored.begin(tail...).fails(3, "too old")
	tail = append(tail, "--from", position.String(), "--history", history[position])
	restored.begin(tail...).fails(5, "--accept-loss")
	resumed := restored.begin(append(tail, "--accept-loss", result.Losses[0].ID)...)
	if resumed.succeeds(); !strings.Contains(resumed.stdout.String(), "empty") || !strings.Contains(resumed.stdout.String(), "new") || strings.Contains(resumed.stdout.String(), "lost") {
		t.Errorf("after accepting the loss, the consumer gets:\n%s", &resumed.stdout)
	}
	warehouse := []string{"sink", "parquet", "--name", "warehouse", "--to", location + "/warehouse", "--until"}
	s.begin(append(warehouse, position.String())...).succeeds()
	warehouse = append(warehouse, restored.now().String())
	restored.begin(warehouse...).fails(5, "--accept-loss")
	restored.begin(append(warehouse, "--accept-loss", result.Losses[0].ID)...).succeeds()

	restored.begin("backup", "--to", location).fails(1, "a location of its own")
	restored.begin("sink", "backup", "--name", "log", "--to", location, "--partition", "0/2").fails(1, "a location of its own")
	restored.begin("restore", "--from", location).fails(1, "restored already")

	restored.crashAndRestart()
	restored.begin("backup", "--to", location+"/child").succeeds()
	restored.begin("sink", "backup", "--name", "log", "--to", location+"/child", "--partition", "0/2", "--until", restored.now().String()).succeeds()
}

func TestARestoreThatFailsServesNobodyAndCanBeResumed(t *testing.T) {
	t.Parallel()
	s, dir, ctx := start(t, cluster.Config{}), t.TempDir(), t.Context()
	s.fill()
	want := s.rows(s.begin("backup", "--to", dir, "--json").succeeds().TS)
	s.begin("restore", "--from", dir).fails(1, "nothing was changed")
	s.Stop()

	r := start(t, cluster.Config{Controls: 3})
	file := glob(t, dir, "full/*/data/*/*")[0]
	sound, err := os.ReadFile(file)
	must(t, err, os.Remove(file))
	r.begin("restore", "--from", dir).fails(1, file+" is missing")
	r.begin("kv", "scan").succeeds()

	must(t, os.WriteFile(file, append(bytes.Clone(sound[:100]), make([]byte, len(sound)-100)...), 0o600))
	r.begin("restore", "--from", dir).fails(1, file+" is damaged")
	for _, n := range r.Nodes() {
		n.Kill()
	}
	must(t, r.Start())
	await(t, "control", func() bool {
		status, err := r.admin.Status(ctx)
		return err == nil && status.Restoring && !status.Ready && status.Leaderless == 0 && status.UnderReplicated == 0 && status.Ranges > 1
	})
	r.begin("audit", "--from", "0", "--until", "1").fails(1, "being restored")
	r.begin("kv", "get", "a").fails(1, "being restored")
	brief, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if _, err := r.feed.Read(brief, client.Options{Snapshot: true}); err == nil {
		t.Error("a feed was served from half a restore")
	}

	await(t, "a restore that is killed before it fails by itself", func() bool {
		killed := r.begin("restore", "--from", dir)
		killed.awaitLine("loading rows")
		killed.kill()
		return !killed.ProcessState.Exited()
	})
	must(t, os.WriteFile(file, sound, 0o600)) // Only now, so that the command cannot have finished before a late kill.
	last := r.begin("restore", "--from", dir)
	last.awaitLine("restoring")
	r.Stores[1].Kill()
	r.Controls[0].Kill()
	await(t, "the restore to load the rest without them", func() bool {
		status, err := r.admin.Status(ctx)
		return err == nil && !status.Restoring || strings.Contains(last.stderr(), "must count its rows")
	})
	must(t, r.Stores[1].Start())
	last.succeeds()
	r.wantRows(r.now(), want)
}

func TestAClusterThatHoldsAnythingElseIsNotOpened(t *testing.T) {
	t.Parallel()
	s, r, dir := start(t, cluster.Config{}), start(t, cluster.Config{}), t.TempDir()
	s.begin("kv", "put", "a", "1").succeeds()
	taken := s.begin("backup", "--to", dir, "--json").succeeds()
	r.failToRestore(dir)
	state, err := r.admin.Status(t.Context())
	must(t, err)
	for i, want := range []string{"after the backup the stores hold 1 changes", "do not hold the backup's rows"} {
		stray := change.Block{}.Append(change.Change{TS: taken.TS + 1 - client.Timestamp(i), Key: []byte("b")})
		await(t, "the leader to take a stray version", func() bool {
			return slices.ContainsFunc(state.Stores, func(store client.StoreStatus) bool {
				conn, err := rpc.Dial(store.Address, nil)
				must(t, err)
				defer conn.Close()
				_, err = pb.NewBulkClient(conn).Load(t.Context(), &pb.LoadRequest{Target: pb.NewStreamTarget(state.ClusterID, 0, store.ID), Changes: stray})
				return err == nil
			})
		})
		r.begin("restore", "--from", dir).fails(1, want)
	}
	r.begin("audit", "--from", "0", "--until", "1").fails(1, "being restored")
	r.begin("backup", "--to", t.TempDir()).fails(1, "being restored")
}

func TestAClusterInUseIsLeftAlone(t *testing.T) {
	t.Parallel()
	s, used, dir := start(t, cluster.Config{}), start(t, cluster.Config{TLS: true}), filepath.Join(t.TempDir(), "new")
	s.begin("backup", "list", "--from", dir).fails(1, "is not a backup location")
	s.begin("backup", "--to", "ftp://elsewhere").fails(2, "must be a directory")
	s.begin("backup", "--to", dir, "--rate", "0").fails(2, "--rate")
	s.begin("backup", "--to", dir).succeeds()
	used.begin("kv", "put", "a", "1").succeeds()
	used.begin("restore", "--from", dir).fails(1, "has been written to")
	used.begin("kv", "get", "a").succeeds()
	used.wantNoHoldOfABackup()

	state, err := used.admin.Status(t.Context())
	must(t, err)
	target := pb.NewStreamTarget(state.ClusterID, 0, state.Stores[0].ID)
	for role, want := range map[certs.Role]codes.Code{certs.Admin: codes.Aborted, certs.Writer: codes.PermissionDenied, certs.Monitor: codes.PermissionDenied} {
		path, err := used.Issue(certs.Identity{Role: role, Name: "someone"})
		must(t, err)
		identity, err := certs.Open(path)
		must(t, err)
		conn, err := rpc.Dial(state.Stores[0].Address, identity)
		must(t, err)
		empty := t.TempDir()
		_, exportErr := pb.NewBulkClient(conn).Export(t.Context(), &pb.ExportRequest{Target: target, Location: &pb.Location{Url: empty}, Ts: 1, BytesPerSecond: 1})
		_, loadErr := pb.NewBulkClient(conn).Load(t.Context(), &pb.LoadRequest{Target: target, Changes: change.Block{}.Append(change.Change{TS: 1, Key: []byte("b")})})
		if _, err := pb.NewBulkClient(conn).LoadRows(t.Context(), &pb.LoadRowsRequest{Target: target, Location: &pb.Location{Url: empty}}); status.Code(err) != want {
			t.Errorf("a %s gets %v for a file of rows in a serving cluster", role, err)
		}
		if must(t, conn.Close()); status.Code(exportErr) != want || status.Code(loadErr) != want || len(glob(t, empty, "*")) > 0 {
			t.Errorf("a %s gets %v for an export outside a backup, and %v for a load into a serving cluster", role, exportErr, loadErr)
		}
	}
	if taken := used.begin("backup", "--to", t.TempDir(), "--json").succeeds(); taken.Count != 1 {
		t.Errorf("under TLS, the backup is %+v", taken)
	}
}
