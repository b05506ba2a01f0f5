package bench

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestTheScriptRunsABenchmarkOnSeveralHostsAndCleansUp(t *testing.T) {
	if !clustertest.Has(t, "curl") {
		t.Skip("the script needs curl")
	}
	// Control, capture, two for stores, the consumers and the load. The script's ports are fixed, so each run has a network of its own.
	hosts, network := make([]string, 6), fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	for i := range hosts {
		hosts[i] = fmt.Sprint(network, i+1)
	}
	binary, data, out := small(t).Local.Binary, t.TempDir(), t.TempDir()
	var wg sync.WaitGroup
	for _, host := range hosts {
		wg.Go(func() {
			args := strings.Fields("--control-hosts 1 --stores 4 --stores-per-host 2 --stores-per-rack 1 --ranges-per-store 5 --rate-per-store 25 --warm-up 1 --steady 4 --stall 3 --lost-rack 5")
			args = append(args, "--hosts", strings.Join(hosts, ","), "--me", host, "--binary", binary, "--data", data, "--out", filepath.Join(out, host))
			script := exec.Command("../../../deploy/bench-hosts.sh", args...)
			script.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
			if said, err := script.CombinedOutput(); err != nil {
				t.Errorf("%s: %v\n%s", host, err, said)
			}
		})
	}
	wg.Wait()
	if left, err := os.ReadDir(data); err != nil || len(left) > 0 {
		t.Errorf("it left %v: %v", left, err)
	}

	for _, kept := range []string{hosts[5] + "/results/load0.gz", hosts[4] + "/results/billing.gz", hosts[2] + "/readings/store0.txt.gz", hosts[0] + "/readings/host.txt.gz"} {
		if info, err := os.Stat(filepath.Join(out, kept)); err != nil || info.Size() < 200 {
			t.Errorf("%s was not kept: %v", kept, err)
		}
	}

	f, err := os.Open(filepath.Join(out, hosts[4], "report.json.gz"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	unzipped, err := gzip.NewReader(f)
	if err != nil {
		t.Fatal(err)
	}
	var r result.Report
	if err := json.NewDecoder(unzipped).Decode(&r); err != nil {
		t.Fatal(err)
	}
	steady, lost := r.Windows[1], r.Windows[4]
	if r.Check.Consumers != 3 || steady.PerCommit["proposals"] < 2 || steady.PerCommit["peer_frames"] == 0 ||
		steady.Roles["store"].CoresPerNode == 0 || lost.Roles["store"].Nodes > 3.01 || len(r.CatchUps) != 1 || r.CatchUps[0].Backlog == 0 {
		t.Error(&r)
	}
}
