package serve_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/certs/certstest"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A certifiedWorld has consumers whose certificates can be issued again with other keys.
type certifiedWorld struct {
	*world
	ca     certstest.Authority
	route  client.Route
	listed *front
}

func newCertifiedWorld(t *testing.T, shards uint32, route client.Route) *certifiedWorld {
	w := &certifiedWorld{world: newWorld(t), ca: certstest.New(t), route: route}
	w.security.Certs = w.ca.Path(certs.Node, "capture")
	for i := range shards {
		w.listed = w.start(change.Partition{Index: i, Of: shards})
	}
	return w
}

// open reads a prefix, with a certificate for that alone.
func (w *certifiedWorld) open(name, prefix string, o client.Options) (*client.Reader, error) {
	o.Keys.Prefixes = [][]byte{[]byte(prefix)}
	c := w.dial(client.Config{Route: w.route, Certs: w.ca.Path(certs.Consumer, name, prefix[:strings.Index(prefix, "/")+1])}, w.listed)
	return c.Read(testContext(w.t), o)
}

// payroll commits a key, and returns the position of the consumer x just after that.
func (w *certifiedWorld) payroll(prefix string, snapshot bool) (o client.Options, commit timestamp.TS) {
	from := w.tick()
	commit = w.commit(put(prefix+"1", "1450"))
	if snapshot {
		from = commit
	}
	r := must(w.open("x", prefix, client.Options{From: &from, Until: &commit, Snapshot: snapshot}))
	defer r.Close()
	for _, err := range r.Checkpoints(testContext(w.t)) {
		if err != nil {
			w.t.Fatal(err)
		}
	}
	return client.Options{From: new(r.Checkpoint()), History: r.History()}, commit
}

// resumeWithLoads returns the history that the feed begins with.
func (w *certifiedWorld) resumeWithLoads(name string, o client.Options) (string, error) {
	r, err := w.open(name, "load/", o)
	if err != nil {
		return "", err
	}
	defer r.Close()
	return r.History(), nil
}

func TestAPositionIsCheckedThoughItsKeysAreNoLongerItsConsumersToRead(t *testing.T) {
	for name, c := range map[string]struct {
		shards   uint32
		route    client.Route
		snapshot bool
	}{
		"one node":          {shards: 1},
		"a snapshot":        {shards: 1, snapshot: true},
		"a node merges":     {shards: 2, route: client.RouteListed},
		"the client merges": {shards: 2, route: client.RouteShards},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newCertifiedWorld(t, c.shards, c.route)
			o, commit := w.payroll("pay/", c.snapshot)
			w.restart(0)
			header, err := w.resumeWithLoads("x", o)
			if err != nil {
				t.Fatal("a cluster that was never set back said: ", err)
			}
			w.restart(commit)
			for _, o.History = range []string{o.History, header} {
				if _, err := w.resumeWithLoads("x", o); !isDiverged(err) {
					t.Error("a cluster that has lost the commit said: ", err)
				}
			}
		})
	}
}

func TestAPermitIsGoodOnlyForItsConsumerItsKeysAndItsPast(t *testing.T) {
	w := newCertifiedWorld(t, 1, client.RouteAny)
	bid := w.commit(put("bid/1", "secret"))
	o, paid := w.payroll("pay/", false)
	raised := w.commit(put("pay/1", "secret"))
	genuine := must(timeline.Parse(o.History))
	// Each of these claims that its keys had no change at a timestamp.
	guess := func(prefix string, ts, until timestamp.TS) timeline.Position {
		p := w.timelines.At(w.id, ts)
		p.Keys, p.Older.From, p.Newer.From = timeline.KeysOf(span.Prefixes([]byte(prefix)), unsharded), ts-1, ts
		p.Permit = timeline.Permit{Until: until, Signature: genuine.Permit.Signature}
		return p
	}
	guesses := []struct {
		consumer string
		timeline.Position
	}{{"x", guess("bid/", bid, paid)}, {"x", guess("pay/", raised, raised)}, {"x", guess("pay/", raised, paid)}, {"y", guess("pay/", paid, paid)}}
	w.restart(0)
	for i, g := range guesses {
		var answers [2]string
		for j := range answers {
			_, err := w.resumeWithLoads(g.consumer, client.Options{From: &g.TS, History: g.String()})
			answers[j] = fmt.Sprint(err)
			w.restart(g.TS)
		}
		if answers[0] != answers[1] {
			t.Errorf("guess %d got %q with the secret there, and %q without", i, answers[0], answers[1])
		}
	}
}

func TestAPositionOfVeryLongPrefixesIsAcceptedThoughTheyAreNoLongerItsConsumersToRead(t *testing.T) {
	w := newCertifiedWorld(t, 1, client.RouteAny)
	o, commit := w.payroll("pay/"+strings.Repeat("k", 3000), false)
	w.restart(0)
	if _, err := w.resumeWithLoads("x", o); err != nil {
		t.Error(err)
	}
	if _, err := w.resumeWithLoads("y", o); err == nil {
		t.Error("another consumer has had the keys counted")
	}
	w.restart(commit)
	if _, err := w.resumeWithLoads("x", o); !isDiverged(err) {
		t.Error("a cluster that has lost the commit said: ", err)
	}
}
