package backup

import (
	"bytes"
	"os"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// loadHalf leaves a standby as a kill of its command amid a load does. It returns the last whole checkpoint.
func (s *site) loadHalf() (whole client.Timestamp) {
	ctx := s.t.Context()
	conn, err := rpc.Dial(s.ControlAddrs()[0], nil)
	must(s.t, err)
	defer conn.Close()
	control := pb.NewBackupsClient(conn)
	await(s.t, "half of a load", func() bool {
		now, err := control.Survey(ctx, &pb.SurveyRequest{})
		if err != nil {
			return false
		}
		whole = client.Timestamp(now.Restore.Standby.Reached.Ts)
		now.Restore.At = max(now.Restore.At, uint64(whole+2))
		if reserved, _ := control.UpdateStandby(ctx, now.Restore); !reserved.GetReplaced() {
			return false
		}
		half := change.Block{}.Append(change.Change{TS: whole + 1, Key: []byte("a"), Delete: true}).Append(change.Change{TS: whole + 2, Key: []byte("b"), Value: []byte("torn")})
		for id, address := range now.Stores {
			store, err := rpc.Dial(address, nil)
			must(s.t, err)
			target := pb.NewStreamTarget(now.Origin.Cluster, timeline.Chain(now.Origin.Timelines).Current(), id)
			_, err = pb.NewBulkClient(store).Load(ctx, &pb.LoadRequest{Target: target, Changes: half})
			if must(s.t, store.Close()); err == nil {
				return true
			}
		}
		return false
	})
	return whole
}

func TestAStandbyThatWasKilledAmidALoadIsPromotedWithoutTheLocation(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	log := p.documented("sink backup")
	backup := p.documented("backup", "--json").succeeds().TS
	follower := p.documented("standby")
	p.primary.begin("kv", "put", "a", "whole").succeeds()
	written := p.primary.now()
	p.standby.awaitReached(written)
	follower.kill()
	log.kill()
	whole := p.standby.loadHalf()
	must(t, os.RemoveAll(p.dir))

	promoted := p.documented("promote --force", "--offline", "--json").succeeds()
	if promoted.At != whole {
		t.Errorf("the standby serves the history up to %s, and had it whole up to %s", promoted.At, whole)
	}
	p.standby.crashAndRestart()
	p.standby.wantRows(p.standby.now(), map[string]string{"a": "whole"})
	want, _, err := read(t.Context(), p.primary.feed, client.Options{From: &backup, Until: &written})
	must(t, err)
	got, _, err := read(t.Context(), p.standby.feed, client.Options{From: &backup, Until: new(p.standby.now()), AcceptLoss: []string{promoted.Losses[0].ID}})
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("the promoted cluster's feed has %q, want %q: %v", got, want, err)
	}
}
