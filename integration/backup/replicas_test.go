package backup

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// failToRestore leaves the cluster closed and empty, by damaging a location's one file for a while.
func (s *site) failToRestore(dir string) {
	file := glob(s.t, dir, "full/*/data/*/*")[0]
	sound, err := os.ReadFile(file)
	must(s.t, err, os.WriteFile(file, make([]byte, len(sound)), 0o600))
	s.begin("restore", "--from", dir).fails(1, "is damaged")
	must(s.t, os.WriteFile(file, sound, 0o600))
}

// ingestButOnLast gives a location's one file to all stores but the last, as a command that is then killed might. It returns that store.
func (s *site) ingestButOnLast(dir string) (last client.StoreStatus) {
	t, ctx := s.t, s.t.Context()
	location, err := archive.Open(dir, "")
	must(t, err)
	plan, err := location.Plan(ctx, 0, timestamp.Max)
	must(t, err)
	state, err := s.admin.Status(ctx)
	must(t, err)
	bulk := map[uint64]pb.BulkClient{}
	for _, last = range state.Stores {
		conn, err := rpc.Dial(last.Address, nil)
		must(t, err)
		defer conn.Close()
		bulk[last.ID] = pb.NewBulkClient(conn)
	}
	await(t, "the stores to ingest the file", func() bool {
		s.lead(last.ID)
		counted, err := bulk[last.ID].Count(ctx, &pb.CountRequest{Target: pb.NewStreamTarget(state.ClusterID, 0, last.ID)})
		return err == nil && counted.Leader.AllReady && !slices.ContainsFunc(counted.Leader.Followers, func(store uint64) bool {
			_, err := bulk[store].LoadRows(ctx, &pb.LoadRowsRequest{
				Target: pb.NewStreamTarget(state.ClusterID, 0, store), Location: location.Location(), Rows: plan.Spans[0], Leader: counted.Leader,
			})
			return err != nil
		})
	})
	return last
}

// lead makes a store the leader of the first range.
func (s *site) lead(store uint64) {
	await(s.t, "the store to lead", func() bool {
		_, _ = s.admin.Transfer(s.t.Context(), []byte("a"), store)
		ranges, err := s.admin.Ranges(s.t.Context(), nil, nil)
		return err == nil && len(ranges) > 0 && ranges[0].Leader == store
	})
}

func TestAReplicaThatMissedAFileAndIsAwayIsAwaitedAndGetsItsRows(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Args: map[cluster.Role][]string{cluster.Control: {"--repair-after", "1h"}}})
	large := strings.Repeat("so large that it is staged as tables", 25_000)
	want := map[string]string{"a": "1", "b": large, "c": large, "d": large, "e": large, "f": large, "g": large}
	dir := backupOf(t, r.now(), want)
	r.failToRestore(dir)
	missed := r.ingestButOnLast(dir)
	r.NodeAt(missed.Address).Kill()
	c := r.begin("restore", "--from", dir)
	await(t, "the restore to wait for the replica", func() bool { return strings.Contains(c.stderr(), "must count its rows") })
	must(t, r.Start())
	c.succeeds()
	r.lead(missed.ID)
	r.wantRows(r.now(), want)
}

func TestAClusterWhoseFollowersDifferFromTheLeaderIsNotOpened(t *testing.T) {
	t.Parallel()
	for _, away := range []bool{false, true} {
		r := start(t, cluster.Config{Args: map[cluster.Role][]string{cluster.Control: {"--repair-after", "1h"}}})
		ts := r.now()
		dir := backupAt(t, ts)
		r.failToRestore(dir)
		sound := r.NodeAt(r.ingestButOnLast(backupOf(t, ts, map[string]string{"a": "1", "stray": "2"})).Address)
		if away {
			r.Stores[(sound.Index+1)%len(r.Stores)].Kill()
		}
		c := r.begin("restore", "--from", dir)
		if away {
			await(t, "the restore to wait for the replica", func() bool { return strings.Contains(c.stderr(), "must count its rows") })
			must(t, r.Start())
		}
		c.fails(1, "do not hold the backup's rows")
	}
}
