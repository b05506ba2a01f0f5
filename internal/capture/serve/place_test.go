package serve_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
)

// A loop gives a Reader's items to take, until that returns false.
type loop func(t *testing.T, r *client.Reader, take func([]client.Change) bool)

var loops = map[string]loop{
	"batches": func(t *testing.T, r *client.Reader, take func([]client.Change) bool) {
		for b, err := range r.Batches(testContext(t)) {
			if !take(slices.Collect(must(b, err).All())) {
				return
			}
		}
	},
	"changes": func(t *testing.T, r *client.Reader, take func([]client.Change) bool) {
		for c, err := range r.Changes(testContext(t)) {
			if !take([]client.Change{must(c, err)}) {
				return
			}
		}
	},
	"transactions": func(t *testing.T, r *client.Reader, take func([]client.Change) bool) {
		for txn, err := range r.Transactions(testContext(t)) {
			if !take(must(txn, err).Changes) {
				return
			}
		}
	},
}

func TestAProgramThatStopsAfterEachItemGetsEveryRowAndChangeOnce(t *testing.T) {
	eachOrder(t, func(t *testing.T, w *world, o client.Options) {
		large := string(make([]byte, 100<<10)) // So that batches end between checkpoints.
		write := func() {
			for i := range 4 {
				w.commit(put(fmt.Sprint("a", i), large), put(fmt.Sprint("b", i), large), put("c", fmt.Sprint(i)))
			}
		}
		write()
		from := w.tick()
		write()
		until := w.tick()
		c := w.dial(client.Config{}, w.startShards(2)...)
		for name, loop := range loops {
			if name == "transactions" && o.Order == client.KeyOrder {
				continue
			}
			o, times := client.Options{From: &from, Until: &until, Order: o.Order, Snapshot: true}, map[string]int{}
			for stopped, runs := true, 0; stopped && runs < 50; runs++ {
				r := w.read(c, o)
				stopped = false
				loop(t, r, func(changes []client.Change) bool {
					for _, c := range changes {
						times[fmt.Sprint(c.TS, string(c.Key))]++
					}
					o.From, o.History, o.Snapshot = new(r.Checkpoint()), r.History(), false
					stopped = len(changes) > 0
					return !stopped
				})
				r.Close()
			}
			for item, n := range times {
				if n != 1 {
					t.Errorf("%s: %s came %d times", name, item, n)
				}
			}
			if len(times) != 9+12 {
				t.Errorf("%s: got %d of the 9 rows and 12 changes", name, len(times))
			}
		}
	})
}

func TestAPositionBetweenCheckpointsIsRefusedWhereItCannotBeHonoured(t *testing.T) {
	w := newWorld(t)
	f := w.start(unsharded)
	c, from := w.dial(client.Config{}, f), w.tick()
	lost := w.commit(put("a", "1"), put("b", "2"))
	r := w.read(c, client.Options{From: &from})
	loops["changes"](t, r, func([]client.Change) bool { return false })
	at := client.Options{From: new(r.Checkpoint()), History: r.History(), Until: new(w.tick())}

	for name, alter := range map[string]func(*client.Options){
		"other keys":  func(o *client.Options) { o.Keys.Prefix = []byte("b") },
		"other order": func(o *client.Options) { o.Order = client.KeyOrder },
		"cut short":   func(o *client.Options) { o.History = o.History[:strings.Index(o.History, "~")+16] },
		"no from":     func(o *client.Options) { o.From = nil },
	} {
		o := at
		alter(&o)
		if _, err := c.Read(testContext(t), o); !errors.As(err, new(*client.RefusedError)) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if resp := f.do("GET", "/v1/feed?from="+at.From.String()+"&history="+at.History, ""); resp.StatusCode != http.StatusBadRequest {
		t.Errorf("a node answers %d", resp.StatusCode)
	}

	w.restart(lost)
	r, err := c.Read(testContext(t), at)
	for err == nil {
		_, err = r.Next(testContext(t))
	}
	if !isDiverged(err) {
		t.Errorf("after a restore has lost the change that it covers: %v", err)
	}
}

// If the stores take over 200 ms to count, the history of the feed's start has no evidence, and only that of the rows has.
func TestAPositionAtTheFirstRowVouchesForIt(t *testing.T) {
	for name, loop := range loops {
		w := newWorld(t)
		stores := &slowSums{world: w, release: make(chan struct{})}
		c := w.dial(client.Config{}, w.start(unsharded, func(cfg *serve.Config) { cfg.History = stores }))
		lost := w.commit(put("invoice/1", "1450"))
		r := w.read(c, client.Options{Snapshot: true})
		close(stores.release)
		loop(t, r, func(rows []client.Change) bool { return len(rows) == 0 })
		r.Close()

		w.restart(lost)
		r, err := c.Read(testContext(t), client.Options{From: new(r.Checkpoint()), History: r.History()})
		if err == nil {
			r.Close()
		}
		if !isDiverged(err) {
			t.Errorf("%s: the program has a row that the restored cluster lacks, and its position got %v", name, err)
		}
	}
}

func TestOnlyAReaderIsWarnedThatItsNameIsNew(t *testing.T) {
	w := newWorld(t)
	f := w.start(unsharded)
	for _, sink := range []bool{false, true} {
		var log strings.Builder
		c := w.dial(client.Config{Log: slog.New(slog.NewTextHandler(&log, nil))}, f)
		w.read(c, client.Options{Consumer: fmt.Sprint(sink), Sink: sink, From: new(w.tick())}).Close()
		if strings.Contains(log.String(), "misspelt") == sink {
			t.Errorf("with Sink %t, the log has %q", sink, log.String())
		}
	}
}

func TestShardsReadInParallelShareNoConsumer(t *testing.T) {
	w := newWorld(t)
	c := w.dial(client.Config{}, w.startShards(2)...)
	if _, err := c.ReadShards(testContext(t), client.Options{Consumer: "dispatch"}); err == nil {
		t.Error("each reader's acknowledgements would move the other's start")
	}
}
