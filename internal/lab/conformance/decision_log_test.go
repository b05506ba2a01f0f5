package conformance

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/capture/testimony"
	"github.com/rangefeed/rangefeed/internal/faultseam"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// deliverAheadOfTheStores returns a site whose stores are frozen, and a position that has passed a transaction
// on the keys a and z, of which no store has heard the stamp. A slow disk of control leaves the time to freeze them.
func deliverAheadOfTheStores(t *testing.T) (s site, delivered []event, at event) {
	const delay = 700 * time.Millisecond
	seam := filepath.Join(t.TempDir(), "faults")
	s = startSite(t, cluster.Config{Controls: 3, Captures: 1, DecisionLog: "on", Customize: func(n *cluster.Node) {
		if n.Role == cluster.Control {
			n.Env = append(n.Env, faultseam.Env+"="+seam)
		}
	}})
	s.rangefeed(0, "range", "split", "m")
	warm := func() { s.call(s.capture, `POST /v1/txn {"put": [{"key": "warm", "value": "up"}]}`).is(200) }
	joined := func() float64 { return s.gauge(s.capture, "rangefeed_capture_join_changes_total") }
	for attempt := 0; ; attempt++ {
		if attempt == 30 {
			t.Fatal("the checkpoint has never passed a transaction while the stores were frozen")
		}
		s.must(faultseam.Settings{}.Save(seam))
		before := joined()
		s.eventually("the join is ahead of the stores", func() bool { warm(); return joined() > before })
		s.must(faultseam.Settings{SyncDelay: delay}.Save(seam))
		s.eventually("control's disks are slow", func() bool { began := time.Now(); warm(); return time.Since(began) >= delay })
		oracle, value, answered := s.fullStatus().Oracle, fmt.Sprint("attempt ", attempt), make(chan bool, 1)
		logged := func() float64 { return s.gauge(oracle, "rangefeed_control_decision_log_batches_total") }
		open, before := s.feed(""), logged()
		go func() {
			body := fmt.Sprintf(`{"put": [{"key": "a", "value": %q}, {"key": "z", "value": %[1]q}]}`, value)
			if resp, err := http.Post("http://"+s.capture+"/v1/txn", "application/json", strings.NewReader(body)); err == nil {
				resp.Body.Close()
			}
			answered <- true
		}()
		s.eventually("the transaction is stamped", func() bool { return logged() > before || len(answered) > 0 })
		each(s.Stores, (*cluster.Node).Pause)
		for began := time.Now(); time.Since(began) < 3*time.Second && len(answered) == 0; {
			switch e := open.next(); {
			case e.Value == value:
				delivered = append(delivered, e)
			case e.Type == "checkpoint" && len(delivered) == 2 && e.TS >= delivered[0].TS:
				s.must(faultseam.Settings{}.Save(seam))
				return s, delivered, e
			}
		}
		delivered = nil
		each(s.Stores, (*cluster.Node).Resume)
		<-answered
	}
}

// hasCommitted demands that the stores have those changes, at the timestamp at which they were delivered.
func (s site) hasCommitted(delivered []event) {
	s.Helper()
	for _, e := range delivered {
		s.holds(e.Key, e.Value)
		for at, want := range map[ts]bool{e.TS - 1: false, e.TS: true} {
			if got, _ := s.db.GetSnapshot(uint64(at)).Get(s.context(), []byte(e.Key)); (string(got.Value) == e.Value) != want {
				s.Errorf("%s was delivered at %d, and has the value %q at %d", e.Key, e.TS, got.Value, at)
			}
		}
	}
}

func TestATransactionThatOnlyCaptureHasHeardOfOutlivesAPowerCut(t *testing.T) {
	s, delivered, at := deliverAheadOfTheStores(t)
	each(s.Nodes(), (*cluster.Node).Kill)
	s.restart(s.Nodes(), intact)
	s.accepts(at, "")
	s.hasCommitted(delivered)
}

// The capture node is killed together with control, and is not running when the operator first confirms.
// The position itself is refused here, as it would be without the log: it names a mark that the frozen stores never heard.
func TestATransactionThatOnlyCaptureHasHeardOfOutlivesTheLossOfControl(t *testing.T) {
	s, delivered, _ := deliverAheadOfTheStores(t)
	s.emptyControlWithoutCapture()
	s.rangefeed(1, "recover", "control", "--confirm")
	s.must(s.Captures[0].Start())
	admin := s.admin(s.ControlAddrs()...)
	s.eventually("capture has offered the stamp", func() bool {
		plan, err := admin.RecoverControl(s.context(), client.RecoverOptions{})
		return err == nil && len(plan.Captures) == 1
	})
	s.decide("recover", "control", "--confirm")
	s.restart(nil, intact)
	s.hasCommitted(delivered)
	saved := filepath.Join(s.Captures[0].Dir, testimony.DirName)
	s.eventually("capture has given up the stamp", func() bool { _, err := os.Stat(saved); return err != nil })
	s.eventually("control has given up the stamp", func() bool { return s.fullStatus().DecisionLog.Bytes == 0 })
}

func TestARebuildOfControlGoesOnWithoutACaptureNodeThatIsGivenUp(t *testing.T) {
	s, _, _ := deliverAheadOfTheStores(t)
	missing := s.emptyControlWithoutCapture()
	s.must(os.RemoveAll(s.Captures[0].Dir))
	s.decide("recover", "control", "--confirm", "--lost-captures", missing)
}

// emptyControlWithoutCapture kills all nodes at once, and starts the stores and an empty control. It returns the capture node that the plan misses.
func (s *site) emptyControlWithoutCapture() string {
	s.Helper()
	each(s.Nodes(), (*cluster.Node).Kill)
	for _, n := range s.Controls {
		s.must(os.RemoveAll(n.Dir))
		n.Args = []string{"--recover"}
	}
	for _, n := range slices.Concat(s.Controls, s.Stores) {
		s.must(n.Start())
	}
	s.awaitOffers(len(s.Stores))
	plan := must(s.admin(s.ControlAddrs()...).RecoverControl(s.context(), client.RecoverOptions{}))
	if len(plan.MissingCaptures) != 1 {
		s.Fatalf("the plan is %+v", plan)
	}
	return plan.MissingCaptures[0]
}
