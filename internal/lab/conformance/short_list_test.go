package conformance

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestANewStoreThatIsGivenOneOfThreeControlNodesIsRefused(t *testing.T) {
	t.Parallel()
	c, binary := controltest.Start(t, controltest.Options{Nodes: 3}), clustertest.Binary(t)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, binary, "store", "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--control", c.Nodes[0].Address).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "--control lists 1 of the 3 control nodes") {
		t.Errorf("the store ended with %v, and said:\n%s", err, out)
	}
}
