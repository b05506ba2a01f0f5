//go:build integration

package integration

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// A delivery is a row or a change that a worker has been given. The values of each key count up from 0.
type delivery struct {
	worker      string
	micros      int64
	epoch       uint64
	slot, value int
	key         string
}

// A groupRecord is all that the workers of one group have been given, as they themselves have written it down.
type groupRecord struct {
	mu      sync.Mutex
	outputs map[string]func() string
}

func (g *groupRecord) add(name string, output func() string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.outputs[name] = output
}

func (g *groupRecord) deliveries() (all []delivery) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for name, output := range g.outputs {
		for line := range strings.Lines(output()) {
			d := delivery{worker: name}
			if _, err := fmt.Sscanf(line, "got %d %d %d %s %d\n", &d.micros, &d.epoch, &d.slot, &d.key, &d.value); err == nil && strings.HasSuffix(line, "\n") {
				all = append(all, d)
			}
		}
	}
	return all
}

// startGoWorker returns a function that closes it.
func (g *groupRecord) startGoWorker(t *testing.T, l *lab, name string) (leave func()) {
	ctx, stop := context.WithCancel(t.Context())
	group := client.Group{Name: "eta", Keys: client.Keys{Prefix: []byte("load/")}, IfNew: client.BeginWithSnapshot, Parts: 2}
	w, err := l.feed.Join(ctx, group, client.WorkerOptions{})
	must(t, err)
	var out strings.Builder
	g.add(name, out.String)
	var working sync.WaitGroup
	working.Go(func() {
		defer w.Close()
		for b, err := range w.Batches(ctx) {
			if err != nil && ctx.Err() == nil {
				t.Errorf("%s: %v", name, err)
			}
			givenAt := time.Now().UnixMicro()
			g.mu.Lock()
			for c := range b.All() {
				fmt.Fprintf(&out, "got %d %d %d %s %s\n", givenAt, w.Assignment().Epoch, group.SlotOf(c.Key), c.Key, c.Value)
			}
			g.mu.Unlock()
			w.Ack()
		}
	})
	leave = func() { stop(); working.Wait() }
	t.Cleanup(leave)
	return leave
}

// checkOwners requires that each slot has one owner at a time, which gets its keys in order.
func checkOwners(t *testing.T, all []delivery) {
	slices.SortStableFunc(all, func(a, b delivery) int { return cmp.Compare(a.micros, b.micros) })
	owners, inHand, last, newest := map[uint64]string{}, map[uint64]int64{}, map[string]int{}, map[int]uint64{}
	for _, d := range all {
		if tenant := d.key[:strings.LastIndex(d.key, "/")+1]; uint64(d.slot) != xxhash.Sum64String(tenant)%64 {
			t.Fatalf("%+v is in the wrong slot", d)
		}
		if owners[d.epoch] = cmp.Or(owners[d.epoch], d.worker); owners[d.epoch] != d.worker {
			t.Fatalf("%+v has the epoch of %s", d, owners[d.epoch])
		}
		stream := fmt.Sprint(d.epoch, d.key)
		if before, seen := last[stream]; seen && d.value != before+1 {
			t.Fatalf("%+v followed the value %d", d, before)
		}
		last[stream] = d.value
		// A worker may be stopped between being given something and writing that down. That much is what epochs are for.
		if newest[d.slot] = max(newest[d.slot], d.epoch); d.epoch < newest[d.slot] {
			if inHand[d.epoch] = cmp.Or(inHand[d.epoch], d.micros); inHand[d.epoch] != d.micros {
				t.Fatalf("%+v was handed out after the slot had gone to epoch %d", d, newest[d.slot])
			}
		}
	}
}

func TestPythonAndJavaMakeAGroupAgainThatHasBeenDeleted(t *testing.T) {
	t.Parallel()
	python, l := installPackage(t), startLabOf(t, cluster.Config{Captures: 1})
	nodes, script := strings.Join(l.CaptureAddrs(), ","), outside.Root("integration", "python", "work.py")
	must(t, l.commit(t.Context(), map[string]string{"load/t/a": "0"}))
	must(t, l.feed.Ack(t.Context(), "eta", l.now(t)))
	for _, startWorker := range []func() *process{
		func() *process { return python(script, nodes, "blocking") },
		func() *process { return python(script, nodes, "asyncio") },
		func() *process { return start(t, outside.Java("tikv", "Work", nodes)) },
	} {
		must(t, l.feed.DeleteConsumer(t.Context(), "eta"))
		worker := startWorker()
		eventually(t, "the worker gets its row", func() error {
			if !strings.Contains(worker.output(), "load/t/a 0") {
				return fmt.Errorf("it has said %q", worker.output())
			}
			return nil
		})
		worker.kill()
	}
}

func TestAGroupOfAllClientsHasNoGapAndNoSecondOwnerThroughFaults(t *testing.T) {
	t.Parallel()
	for name, shards := range map[string]int{"one shard": 1, "two shards": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			python, l := installPackage(t), startLabOf(t, cluster.Config{Controls: 3, Captures: 2 * shards, Shards: shards})
			g, nodes := &groupRecord{outputs: map[string]func() string{}}, strings.Join(l.CaptureAddrs(), ",")
			const tenants = 150
			write := func(tenant, value int) {
				prefix, text := fmt.Sprintf("load/t%d/", tenant), strconv.Itoa(value)
				eventually(t, "a write", func() error { // If it comes twice, so does its value.
					if l.scan(t, prefix, l.now(t))[prefix+"a"] == text {
						return nil
					}
					return l.commit(t.Context(), map[string]string{prefix + "a": text, prefix + "b": text})
				})
			}
			first := map[string]string{}
			for tenant := range tenants {
				first[fmt.Sprintf("load/t%d/a", tenant)], first[fmt.Sprintf("load/t%d/b", tenant)] = "0", "0"
			}
			must(t, l.commit(t.Context(), first))
			values, next := make([]int, tenants), 0
			// until writes until the record is as wanted. All along, the group's checkpoint must prove what any other does.
			until := func(what string, reached func(all []delivery, checkpoint client.Timestamp) bool) {
				t.Helper()
				eventually(t, what, func() error {
					for range 10 {
						next = (next + 1) % tenants
						values[next]++
						write(next, values[next])
					}
					group, err := l.feed.Consumer(t.Context(), "eta")
					if all := g.deliveries(); err == nil && reached(all, group.TS) {
						return nil
					}
					return fmt.Errorf("the group is at %s: %w", group.TS, err)
				})
			}
			works := func(names ...string) {
				t.Helper()
				since := time.Now().UnixMicro()
				for _, name := range names {
					until(name+" works", func(all []delivery, _ client.Timestamp) bool {
						return slices.ContainsFunc(all, func(d delivery) bool { return d.worker == name && d.micros > since })
					})
				}
			}
			catchesUp := func(after string) {
				t.Helper()
				now, due := l.now(t), slices.Clone(values)
				until("the group catches up after "+after, func(all []delivery, checkpoint client.Timestamp) bool {
					if checkpoint < now {
						return false
					}
					eventually(t, "all below the checkpoint is on record", func() error { return missing(g.deliveries(), due) }) // A pipe may be late.
					return true
				})
			}
			startPython := func(name, kind string) *process {
				p := python(outside.Root("integration", "python", "work.py"), nodes, kind)
				g.add(name, p.output)
				return p
			}

			leave := g.startGoWorker(t, l, "go")
			blocking, asyncio, java := startPython("python", "blocking"), startPython("asyncio", "asyncio"), start(t, outside.Java("tikv", "Work", nodes))
			g.add("java", java.output)
			works("go", "python", "asyncio", "java")
			for _, p := range []*process{blocking, asyncio, java} {
				p.signal(syscall.SIGSTOP)
			}
			catchesUp("a pause of three workers")
			for _, p := range []*process{blocking, asyncio, java} {
				p.signal(syscall.SIGCONT)
			}
			works("python", "asyncio", "java")
			l.Captures[0].Pause()
			l.Controls[0].Kill()
			blocking.kill()
			leave()
			g.startGoWorker(t, l, "another go")
			catchesUp("the loss of nodes and workers")
			l.Captures[0].Resume()
			works("another go", "asyncio", "java")
			catchesUp("all that")
			checkOwners(t, g.deliveries())
		})
	}
}

// missing names a key that has not had each value from 0 to the one that is due.
func missing(all []delivery, due []int) error {
	had := map[string]map[int]bool{}
	for _, d := range all {
		if had[d.key] == nil {
			had[d.key] = map[int]bool{}
		}
		had[d.key][d.value] = true
	}
	for tenant, last := range due {
		for _, key := range []string{fmt.Sprintf("load/t%d/a", tenant), fmt.Sprintf("load/t%d/b", tenant)} {
			for value := range last + 1 {
				if !had[key][value] {
					return fmt.Errorf("%s lacks %d, and has had %v", key, value, slices.Sorted(maps.Keys(had[key])))
				}
			}
		}
	}
	return nil
}
