//go:build integration

package conformance

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestSnapshotsOfLargeValuesStayWithinTheMemory(t *testing.T) {
	const budgetMiB, programMiB, valueMiB, snapshots = 256, 50, 4, 8
	s := startSite(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Capture: {"--memory", fmt.Sprint(budgetMiB, "MiB")}}})
	for i := 10; i < 34; i++ {
		s.rangefeed(0, "range", "split", fmt.Sprint("blob/", i))
		s.commit(fmt.Sprint("blob/", i), strings.Repeat("x", valueMiB<<20))
	}
	node := s.Captures[0]
	s.must(node.Restart()) // So that its peak is that of the snapshots.
	s.must(node.WaitHealthy(s.context()))
	at := s.now()
	var readers sync.WaitGroup
	for range snapshots {
		resp := s.request(s.capture, fmt.Sprintf("GET /v1/feed?snapshot=true&from=%d&until=%[1]d", at), "")
		readers.Go(func() {
			defer resp.Body.Close()
			if n, err := io.Copy(io.Discard, resp.Body); err != nil || n < 24*valueMiB<<20 {
				t.Errorf("a snapshot had %d bytes: %v", n, err)
			}
		})
	}
	readers.Wait()
	_, peak, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID())))), "VmHWM:")
	var peakKiB int
	must(fmt.Sscan(peak, &peakKiB))
	if peakKiB>>10 > budgetMiB+programMiB+snapshots*valueMiB {
		t.Errorf("the node took %d MiB", peakKiB>>10)
	}
}
