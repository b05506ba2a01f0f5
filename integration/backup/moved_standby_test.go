package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// copyDirectories stops the cluster. The function that it returns has the cluster serve from copies of its directories as they are now.
func (s *site) copyDirectories() (putBack func()) {
	copies := s.t.TempDir()
	s.Stop()
	for _, n := range s.Nodes() {
		must(s.t, os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.Dir)))
	}
	return func() {
		s.Stop()
		for _, n := range s.Nodes() {
			must(s.t, os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(filepath.Join(copies, n.Name))))
		}
		must(s.t, s.Start())
		await(s.t, "the move", func() bool { return s.begin("restore", "--moved").Wait() == nil })
		must(s.t, s.WaitReady(s.t.Context()))
	}
}

func (s *site) lossesOfPromotion() []client.Loss {
	return s.awaitStatus("the promotion", func(status *client.ClusterStatus) bool { return status.ParentID != 0 }).Losses
}

func TestAMovedStandbyNeitherHidesNorInventsALoss(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	s := p.standby
	p.documented("sink backup")
	p.documented("backup").succeeds()
	follower := p.documented("standby")
	follower.awaitLine("following the log")
	p.documented("demote --to").succeeds()
	follower.kill()
	id := fmt.Sprint(s.awaitStatus("its id", func(*client.ClusterStatus) bool { return true }).ClusterID)
	putBack := s.copyDirectories()
	promote := func(losses int, flags ...string) {
		t.Helper()
		s.begin(append([]string{"promote"}, flags...)...).succeeds()
		if got := s.lossesOfPromotion(); len(got) != losses {
			t.Fatalf("the losses are %v, and should number %d", got, losses)
		}
	}

	// Neither the copies nor the location would differ if the originals had been promoted offline.
	putBack()
	s.begin("promote").fails(1, "--not-promoted "+id)
	follower = p.documented("standby")
	follower.awaitLine("following the log")
	p.primary.begin("demote", "--undo", "--wait", "4s").fails(1, "--not-promoted "+id)
	follower.kill()
	promote(0, "--not-promoted", id)

	putBack() // The location now knows better than the operator.
	promote(1, "--not-promoted", id)
}

func TestAStandbyThatIsSetBackAcrossAnOfflinePromotionDeclaresTheLoss(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	s := p.standby
	p.documented("sink backup")
	p.documented("backup").succeeds()
	follower := p.documented("standby")
	follower.awaitLine("following the log")
	follower.kill()
	putBack := s.copyDirectories()
	must(t, s.Start(), s.WaitReady(t.Context()))
	s.begin("promote", "--force", "--offline").succeeds()
	s.payOnce("lost")
	lost := s.payOnce("lost")

	putBack()
	p.documented("standby")
	p.documented("demote --to").succeeds()
	s.begin("promote").fails(1, "--force")
	s.begin("promote", "--force").succeeds()
	if losses := s.lossesOfPromotion(); len(losses) != 1 || losses[0].From >= lost || losses[0].Until < lost {
		t.Fatalf("the losses %v do not cover the commit at %s", losses, lost)
	}
}

func TestAMovedStandbyRefusesAnEarlierFollowerAndIsPromotedOfflineOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	s := p.standby
	p.documented("sink backup")
	p.documented("backup").succeeds()
	follower := p.documented("standby")
	follower.awaitLine("following the log")
	follower.kill()
	s.copyDirectories()()
	follower = p.documented("standby")
	p.documented("demote --to").succeeds()
	moved := s.awaitStatus("its id", func(*client.ClusterStatus) bool { return true })
	id := fmt.Sprint(moved.ClusterID)
	follower.kill()

	// The follower of d2c6d7c4 answers a roll call once it has written the record back as it was.
	conn, err := grpc.NewClient(s.ControlAddrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	control := pb.NewBackupsClient(conn)
	survey, err := control.Survey(t.Context(), &pb.SurveyRequest{})
	must(t, err)
	if _, err := control.UpdateStandby(t.Context(), survey.Restore); status.Code(err) != codes.Aborted || !strings.Contains(err.Error(), "directories are copies") {
		t.Errorf("an earlier release's follower is told %v", err)
	}

	s.begin("promote", "--force", "--offline", "--not-promoted", "1").fails(1, id)
	s.begin("promote", "--force", "--offline", "--not-promoted", id).succeeds()
	if losses := s.lossesOfPromotion(); losses[len(losses)-1].From < moved.Standby.Reached {
		t.Errorf("the standby had reached %s, and the losses are %v", moved.Standby.Reached, losses)
	}
}

func TestAStandbyWhoseCaptureNodeSawItSetBackNeedsTheOperatorsWordOnce(t *testing.T) {
	t.Parallel()
	p, snapshots := startPair(t, cluster.Config{}, t.TempDir()), t.TempDir()
	s := p.standby
	p.documented("sink backup")
	p.documented("backup").succeeds()
	follower := p.documented("standby")
	follower.awaitLine("following the log")
	follower.kill()
	restart := func(change func(*cluster.Node, string) error) {
		nodes := slices.Concat(s.Stores, s.Controls)
		for _, n := range nodes {
			n.Pause()
		}
		for _, n := range nodes {
			n.Kill()
			must(t, change(n, snapshots))
		}
		must(t, s.Start(), s.WaitReady(t.Context()))
	}
	restart((*cluster.Node).BackUp)
	follower = p.documented("standby") // A cluster is ready a moment before its capture node hears that it is open.
	s.awaitReached(p.primary.now())
	follower.kill()
	restart((*cluster.Node).Restore)
	p.documented("standby")
	p.documented("demote --to").succeeds()
	id := fmt.Sprint(s.awaitStatus("its id", func(*client.ClusterStatus) bool { return true }).ClusterID)
	s.begin("promote").fails(1, "--not-promoted "+id)
	s.begin("promote", "--not-promoted", id).succeeds()
	restart(func(*cluster.Node, string) error { return nil })
	if losses := s.lossesOfPromotion(); len(losses) > 0 {
		t.Errorf("once the capture node has connected again, the losses are %v", losses)
	}
}

func TestCopiesOfAStandbyAreNotMadeAClusterThatCannotBePromoted(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	s := p.standby
	p.primary.begin("kv", "put", "a", "booked").succeeds()
	p.documented("backup").succeeds()
	follower := p.documented("standby")
	follower.awaitLine("following the log")
	follower.kill()
	p.primary.Stop()
	s.Stop()
	for _, n := range s.Nodes() {
		must(t, os.WriteFile(filepath.Join(n.Dir, "rangefeed.copied"), nil, 0o600))
	}
	must(t, s.Start())
	await(t, "the refusal", func() bool {
		restore := s.begin("restore", "--copied")
		if restore.Wait() == nil {
			t.Fatal("the standby has been given a new id")
		}
		return strings.Contains(restore.stderr(), "Stop their originals and run `rangefeed restore --moved`")
	})
	await(t, "the move", func() bool { return s.begin("restore", "--moved").Wait() == nil })
	must(t, s.WaitReady(t.Context()))
	s.begin("promote", "--force", "--offline").succeeds()
	s.begin("kv", "get", "a").succeeds()
}
