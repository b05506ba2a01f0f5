package control_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// stopAndBackUp stops a node, and returns a function that stops it again and puts its disk back.
func stopAndBackUp(t *testing.T, n *controltest.Node) (restore func()) {
	check(t, n.Stop())
	putBack := backUp(t, n)
	return func() {
		check(t, n.Stop())
		putBack()
	}
}

// Its history was given up because the clocks had been confirmed a month ahead.
func TestAStoreOfAnotherHistoryDoesNotMakeTheOracleWaitForItsTimestamps(t *testing.T) {
	t.Parallel()
	n, ctx := controltest.Start(t, controltest.Options{}).Nodes[0], bounded(t)
	status := n.Status()
	ahead := uint64(status.Now.Add(30 * 24 * time.Hour))
	conn := must(controltest.Dial(n.Address))(t)
	defer conn.Close()
	memory := &pb.Memory{ClusterId: status.ClusterID, Timestamp: ahead, Timeline: 7, Mark: ahead, Settled: ahead}
	_, err := pb.NewControlClient(conn).Join(ctx, &pb.JoinRequest{Build: pb.NewBuild(version.Supported()), Address: "store:1", Token: 1, Memory: memory})
	if err == nil || !strings.Contains(err.Error(), "a history that control does not have") {
		t.Fatalf("the store got %v", err)
	}
	check(t, n.Stop())
	n.Start()
	n.Status()
}

func TestALoneNodeMarksAnEarlierReleasesDirectoryAsItsOwn(t *testing.T) {
	t.Parallel()
	n := controltest.Start(t, controltest.Options{}).Nodes[0]
	n.Status()
	check(t, n.Stop())
	const present, earlier = `"format":4`, `"format":2`
	path := filepath.Join(n.Dir, "member.json")
	saved := func() string { return string(must(os.ReadFile(path))(t)) }
	line, _, _ := strings.Cut(saved(), "\n")
	if line = strings.Replace(line, present, earlier, 1); !strings.Contains(line, earlier) {
		t.Fatalf("the file has %s", line)
	}
	check(t, os.WriteFile(path, fmt.Appendf(nil, "%s\n%d\n", line, xxhash.Sum64String(line)), 0o600))
	n.Start()
	n.Status()
	if check(t, n.Stop()); !strings.Contains(saved(), present) {
		t.Errorf("the earlier release would serve from %s", saved())
	}
}
