package backup

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func awaitLoggedIDs(t *testing.T, dir string, until client.Timestamp) {
	location, err := archive.Open(dir, "")
	must(t, err)
	await(t, "the log's ids", func() bool {
		last, _, err := location.LastSegment(t.Context(), archive.Slot{Log: "log"})
		return err == nil && last.GetIds().GetUntil() >= uint64(until)
	})
}

// book sends a request with an id until it is not told to try again, and wants that status. It returns the answer.
func (s *site) book(id, key, value string, want int) string {
	s.t.Helper()
	var status int
	var answer []byte
	await(s.t, "an answer", func() bool {
		request := fmt.Sprintf(`{"id":%q,"put":[{"key":"z","value":%[1]q},{"key":%q,"value":%q}]}`, id, key, value)
		resp, err := http.Post("http://"+s.CaptureAddrs()[0]+"/v1/txn", "application/json", strings.NewReader(request)) //nolint:noctx // The node bounds it.
		must(s.t, err)
		answer, err = io.ReadAll(resp.Body)
		must(s.t, err, resp.Body.Close())
		status = resp.StatusCode
		return status != http.StatusServiceUnavailable
	})
	if status != want {
		s.t.Errorf("request %q got %d %s, want %d", id, status, answer, want)
	}
	return string(answer)
}

func TestABackupWithoutIDsRefusesToGuessUntilTheyAreGivenUp(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{})
	s.begin("restore", "--from", backupAt(t, s.now())).succeeds()
	if answer := s.book("1", "b", "booked", http.StatusGatewayTimeout); !strings.Contains(answer, "rangefeed recover ids") {
		t.Errorf("the refusal gives no way forward: %s", answer)
	}
	db, err := kv.Connect(t.Context(), kv.Config{Control: s.ControlAddrs()})
	must(t, err)
	defer db.Close()
	_, err = db.Update(t.Context(), func(txn *kv.Txn) error {
		if _, err := txn.Once(t.Context(), []byte("known to be new")); !errors.As(err, new(*kv.ForgottenError)) {
			t.Errorf("Once gave %v, although the backup has no ids", err)
		}
		return txn.Set([]byte("c"), nil)
	})
	if must(t, err); s.payOnce("known to be new") == 0 {
		t.Error("the id of a transaction that went on is not remembered")
	}
	s.begin("recover", "ids").succeeds()
	s.book("1", "b", "booked", http.StatusGatewayTimeout)
	s.begin("recover", "ids", "--confirm").succeeds()
	s.payOnce("heard by the store")
	if first := s.book("1", "b", "booked", http.StatusOK); s.book("1", "b", "booked", http.StatusOK) != first {
		t.Error("the request was applied twice")
	}
}

func TestOnlyRequestsThatMayBeRepeatsAreRefusedIfTheLogLacksSomeIDs(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	early := p.primary.book("early", "a", "early", http.StatusOK)
	p.documented("sink backup")
	awaitLoggedIDs(t, p.dir, p.documented("backup", "--json").succeeds().TS)
	before := p.primary.now()
	p.primary.book("lost", "a", "booked", http.StatusOK)
	p.primary.begin("kv", "put", "a", "amended").succeeds()
	awaitLoggedIDs(t, p.dir, p.primary.now())

	location, err := archive.Open(p.dir, "")
	must(t, err)
	owner, err := location.Cluster(t.Context())
	must(t, err)
	stretch, err := location.Tail(owner, before).Next(t.Context(), p.primary.now())
	must(t, err)
	for _, ids := range stretch.IDs {
		for _, f := range ids.Files {
			must(t, os.Remove(filepath.Join(p.dir, f.File.Path)))
		}
	}
	p.primary.begin("backup", "check", "--from", p.dir).fails(1, "problem")
	p.standby.begin("restore", "--from", p.dir).succeeds()
	p.standby.book("lost", "a", "booked", http.StatusGatewayTimeout)
	if got := p.standby.book("early", "a", "early", http.StatusOK); got != early {
		t.Errorf("a request that was told %s is now told %s", early, got)
	}
	p.standby.wantRows(p.standby.now(), map[string]string{"a": "amended", "z": "lost"})
	if first := p.standby.book("new", "a", "paid", http.StatusOK); p.standby.book("new", "a", "paid", http.StatusOK) != first {
		t.Error("a new request was applied twice")
	}
}
