package docs_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestABackupThatIsTakenAsThePageSaysCanBeRestoredAndTheRestoreUndone(t *testing.T) {
	t.Parallel()
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(read(t, "copied-directories.md"), -1)
	if len(blocks) != 4 {
		t.Fatalf("the page has %d blocks of commands, and this test knows four", len(blocks))
	}
	if !clustertest.Has(t, "tar") {
		t.Skip("tar is not installed")
	}
	backUp, moveAside, unpack, confirm := blocks[0][1], blocks[1][1], blocks[2][1], blocks[3][1]
	c, backups := clustertest.Start(t, cluster.Config{Controls: 3, Captures: 1}), t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 3*stepTimeout)
	defer cancel()
	run := func(script string, env ...string) string {
		t.Helper()
		cmd := exec.CommandContext(ctx, "bash", "-ec", script)
		cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(clustertest.Binary(t))+":"+os.Getenv("PATH"),
			"RANGEFEED_CONTROL="+strings.Join(c.ControlAddrs(), ","), "RANGEFEED_CAPTURE="+c.CaptureAddrs()[0])
		cmd.Env = append(cmd.Env, env...)
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s\n%v: %s", script, err, out)
		}
		return string(out)
	}
	on := func(nodes []*cluster.Node, script string) {
		t.Helper()
		for _, n := range nodes {
			run(script, "DATA="+n.Dir, "BACKUP="+filepath.Join(backups, n.Name+".tar"))
		}
	}
	start := func(then ...string) {
		t.Helper()
		if err := c.Start(); err != nil {
			t.Fatal(err)
		}
		for _, script := range then {
			run(script)
		}
		if err := c.WaitReady(ctx); err != nil {
			t.Fatal(err)
		}
	}
	const state = "rangefeed kv scan invoice/; rangefeed consumer list --json | grep -oE 'billing|audit' | sort -u"

	run("rangefeed range split invoice/5; rangefeed kv put invoice/1 due invoice/7 due; rangefeed consumer ack billing $(rangefeed kv put now 1 | grep -oE '[0-9]+$')")
	atBackup, saved := run(state), slices.Concat(c.Controls, c.Stores)
	c.Stop()
	on(saved, backUp)
	if _, err := c.Add(cluster.Store); err != nil {
		t.Fatal(err)
	}
	start()
	run("rangefeed range split invoice/3; rangefeed kv put invoice/1 paid invoice/4 due; rangefeed consumer ack audit $(rangefeed kv put now 1 | grep -oE '[0-9]+$')")
	latest := run(state)
	if !strings.Contains(atBackup, "billing") || !strings.Contains(latest, "audit") || !strings.Contains(latest, "paid") {
		t.Fatalf("the cluster had:\n%s\nand then:\n%s", atBackup, latest)
	}

	c.Stop()
	on(c.Nodes(), moveAside)
	on(saved, unpack)
	start(confirm)
	if got := run(state); got != atBackup {
		t.Errorf("the backup had:\n%s\nThe restored cluster has:\n%s", atBackup, got)
	}
	run("rangefeed range split invoice/8; rangefeed kv put invoice/1 void invoice/9 due")
	restored := run(state)

	// A second restore is undone first, and then the first one.
	c.Stop()
	on(c.Nodes(), moveAside)
	on(saved, unpack)
	for _, want := range []string{restored, latest} {
		c.Stop()
		on(c.Nodes(), `aside=("$DATA".before-restore*); rm -r "$DATA"; mv "${aside[-1]}" "$DATA"`)
		start(confirm + "rangefeed tail --from 0 2>&1 | grep -e --accept-loss")
		if got := run(state); got != want {
			t.Fatalf("before the restore the cluster had:\n%s\nWith that undone it has:\n%s", want, got)
		}
	}
}
