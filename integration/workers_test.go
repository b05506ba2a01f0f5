//go:build integration

package integration

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

var shareLine = regexp.MustCompile(`share has changed.* partitions="?\[([0-9 ]*)\]`)

// awaitShares waits until the workers have all partitions, each once and evenly, and have passed the present with them.
func (t *trial) awaitShares(partitions int, workers ...*process) {
	t.Helper()
	eventually(t, "the workers share the partitions", func() error {
		owners := map[string]int{}
		for _, w := range workers {
			if !w.running() {
				t.Fatal(w.lastWords())
			}
			lines := shareLine.FindAllStringSubmatch(w.output(), -1)
			if len(lines) == 0 {
				return fmt.Errorf("a worker has yet to join:\n%s", w.output())
			}
			share := strings.Fields(lines[len(lines)-1][1])
			if len(share) < partitions/len(workers) || len(share) > (partitions+len(workers)-1)/len(workers) {
				return fmt.Errorf("one of %d workers has %v", len(workers), share)
			}
			for _, i := range share {
				owners[i]++
			}
		}
		if len(owners) != partitions || slices.Max(slices.Collect(maps.Values(owners))) != 1 {
			return fmt.Errorf("the partitions have these numbers of owners: %v", owners)
		}
		return nil
	})
	t.catchUp(slices.Repeat(workers[:1], partitions)...)
}

func workersComeAndGo(t *trial) {
	const partitions = 3
	t.begin(5000)
	worker := func() *process { return t.start("--partitions", fmt.Sprint(partitions)) }
	a, b := worker(), worker() // Their first hand-over comes amid the first load.
	t.awaitShares(partitions, a, b)
	c := worker()
	t.awaitShares(partitions, a, b, c)

	a.signal(syscall.SIGSTOP)
	b.kill()
	t.awaitShares(partitions, c)
	a.signal(syscall.SIGCONT)
	t.awaitShares(partitions, a, c)

	// A copy with an end has the workers stand by, and they go on when it has finished.
	t.start("--partitions", fmt.Sprint(partitions), "--until", "0").expectExit(t, 0, "")
	t.awaitShares(partitions, a, c)
	c.signal(syscall.SIGTERM)
	c.expectExit(t, 0, "")
	t.awaitShares(partitions, a)
	t.finish(slices.Repeat([]*process{a}, partitions)...)
}

func TestAWorkerNeedsNoMoreThanTheSinksOwnCertificate(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLabOf(t, cluster.Config{Captures: 1, TLS: true})
	own, err := l.Issue(certs.Identity{Role: certs.Consumer, Name: "billing", Prefixes: []string{"billing/"}})
	must(t, err)
	l.rangefeed(t, "kv", "put", "billing/a", "1", "--control", l.ControlAddrs()[0], "--certs", l.AdminCerts).expectExit(t, 0, "")
	l.startSink(t, p, "search", "--certs", own, "--partitions", "2").expectExit(t, 1, "may not")
	l.startSink(t, p, "billing", "--certs", own, "--until", l.now(t).String()).expectExit(t, 0, "")
	l.startSink(t, p, "billing", "--certs", own, "--split", "2").expectExit(t, 0, "")
	worker := l.startSink(t, p, "billing", "--certs", own, "--partitions", "2")
	l.waitForAck(t, "billing.periods", l.now(t), worker)
	sameRows(t, p.read(t, "billing").rows, map[string]string{"billing/a": "1"})
}
