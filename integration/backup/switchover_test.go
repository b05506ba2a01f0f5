package backup

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestASwitchoverNeedsThisReleaseAndHoldsNothingForTheOldLog(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	p.documented("sink backup")
	p.documented("backup").succeeds()
	p.documented("standby").awaitLine("following the log")
	p.documented("demote --to").succeeds()

	conn, err := rpc.Dial(p.standby.ControlAddrs()[0], nil)
	must(t, err)
	defer conn.Close()
	control := pb.NewBackupsClient(conn)
	await(t, "the refusal of a promotion that carries nothing", func() bool {
		now, err := control.Survey(t.Context(), &pb.SurveyRequest{})
		if err != nil {
			return false
		}
		now.Restore.Standby.Sealed, now.Restore.Standby.Lossless = true, true
		resp, err := control.UpdateStandby(t.Context(), now.Restore)
		if resp.GetReplaced() {
			t.Fatal("control has let an earlier release promote the standby with no loss")
		}
		return err != nil && strings.Contains(err.Error(), "run `rangefeed promote` again")
	})
	p.standby.begin("promote").succeeds()

	p.standby.logUpToNow("log", t.TempDir()).succeeds()
	if consumers, err := p.standby.feed.Consumers(t.Context()); err != nil || len(consumers) != 1 {
		t.Errorf("with a new log under the old name, the consumers are %v (%v)", consumers, err)
	}
}
