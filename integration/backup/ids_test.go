package backup

import (
	"cmp"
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

// awaitLoggedIDs returns how far the log has come.
func awaitLoggedIDs(t *testing.T, dir string, until client.Timestamp) (reached client.Timestamp) {
	location, err := archive.Open(dir, "")
	must(t, err)
	await(t, "the log's ids", func() bool {
		last, _, err := location.LastSegment(t.Context(), archive.Slot{Log: "log"})
		reached = client.Timestamp(last.GetIds().GetUntil())
		return err == nil && reached >= until
	})
	return reached
}

// removeLoggedIDs removes the files of ids of the segments between two timestamps.
func removeLoggedIDs(t *testing.T, dir string, from, until client.Timestamp) {
	location, err := archive.Open(dir, "")
	must(t, err)
	owner, err := location.Cluster(t.Context())
	must(t, err)
	stretch, err := location.Tail(owner, from).Next(t.Context(), until)
	must(t, err)
	for _, ids := range stretch.IDs {
		for _, f := range ids.Files {
			must(t, os.Remove(filepath.Join(dir, f.File.Path)))
		}
	}
}

func booking(id, key, value string) string {
	return fmt.Sprintf(`{"id":%q,"put":[{"key":"z","value":%[1]q},{"key":%q,"value":%q}]}`, id, key, value)
}

// send sends a request until it is not told to try again.
func (s *site) send(request string) (status int, answer string) {
	s.t.Helper()
	await(s.t, "an answer", func() bool {
		resp, err := http.Post("http://"+s.CaptureAddrs()[0]+"/v1/txn", "application/json", strings.NewReader(request)) //nolint:noctx // The node bounds it.
		must(s.t, err)
		body, err := io.ReadAll(resp.Body)
		must(s.t, err, resp.Body.Close())
		status, answer = resp.StatusCode, string(body)
		return status != http.StatusServiceUnavailable
	})
	return status, answer
}

// book sends a request with an id, and wants that status. It returns the answer.
func (s *site) book(id, key, value string, want int) string {
	s.t.Helper()
	status, answer := s.send(booking(id, key, value))
	if status != want {
		s.t.Errorf("request %q got %d %s, want %d", id, status, answer, want)
	}
	return answer
}

// commitKeyAlone does what the Go client of d2c6d7c4 does for a request's key, whether that is new or a repeat.
func (s *site) commitKeyAlone(id string) {
	db, err := kv.Connect(s.t.Context(), kv.Config{Control: s.ControlAddrs()})
	must(s.t, err)
	defer db.Close()
	_, err = db.Update(s.t.Context(), func(txn *kv.Txn) error { return txn.Lock([]byte(id)) })
	must(s.t, err)
}

// wantAmbiguous wants a repeat to be neither confirmed nor applied, with or without its content.
func (s *site) wantAmbiguous(id string) {
	s.t.Helper()
	ctx := s.t.Context()
	db, err := kv.Connect(ctx, kv.Config{Control: s.ControlAddrs()})
	must(s.t, err)
	defer db.Close()
	for _, once := range []func(*kv.Txn) (kv.Timestamp, error){
		func(txn *kv.Txn) (kv.Timestamp, error) { return txn.Once(ctx, []byte(id)) },
		func(txn *kv.Txn) (kv.Timestamp, error) { return txn.OnceFor(ctx, []byte(id), []byte("other")) },
	} {
		var told kv.Timestamp
		var doubt error
		_, err := db.Update(ctx, func(txn *kv.Txn) error {
			told, doubt = once(txn)
			return txn.Set([]byte("paid twice"), nil)
		})
		if forgotten, ok := errors.AsType[*kv.ForgottenError](doubt); !ok || !forgotten.Ambiguous || told != 0 || err == nil {
			s.t.Errorf("a repeat of %q is told %d and %v, and its commit %v", id, told, doubt, err)
		}
	}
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
		return errors.Join(txn.AssumeNew([]byte("known to be new")), txn.Set([]byte("c"), nil))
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

func TestADoubtedIDThatIsLeftOutIsNeverConfirmed(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, cluster.Config{}), t.Context()
	s.begin("restore", "--from", backupAt(t, s.now())).succeeds()
	db, err := kv.Connect(ctx, kv.Config{Control: s.ControlAddrs()})
	must(t, err)
	defer db.Close()
	for name, once := range map[string]func(*kv.Txn, string) (kv.Timestamp, error){
		"Once":    func(txn *kv.Txn, id string) (kv.Timestamp, error) { return txn.Once(ctx, []byte(id)) },
		"OnceFor": func(txn *kv.Txn, id string) (kv.Timestamp, error) { return txn.OnceFor(ctx, []byte(id), []byte("pay")) },
	} {
		old, fresh := name+" old", name+" new"
		send := func(ids ...string) (kv.Timestamp, error) {
			return db.Update(ctx, func(txn *kv.Txn) error {
				for _, id := range ids {
					if told, err := once(txn, id); !errors.As(err, new(*kv.ForgottenError)) {
						return cmp.Or(err, fmt.Errorf("%q was never applied, and is confirmed at %d", id, told))
					} else if id == fresh {
						must(t, txn.AssumeNew([]byte(id)), txn.Set([]byte(id), nil))
					}
				}
				return nil
			})
		}
		for _, batch := range [][]string{{old}, {old, fresh}, {fresh, old}} {
			if ts, err := send(batch...); !errors.As(err, new(*kv.ForgottenError)) {
				t.Errorf("%q committed at %d: %v", batch, ts, err)
			}
		}
		committed, err := send(fresh)
		must(t, err)
		_, err = db.Update(ctx, func(txn *kv.Txn) error {
			told, err := once(txn, fresh)
			if err == nil && (told != committed || txn.AssumeNew([]byte(fresh)) == nil) {
				t.Errorf("%q committed at %d, and is told %d or may count as new", fresh, committed, told)
			}
			return err
		})
		must(t, err)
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

	removeLoggedIDs(t, p.dir, before, p.primary.now())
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

// The log has both uses of the id, and the restored cluster's horizon is below the first.
func TestAnIDThatWasUsedAgainAfterItExpiredStandsForItsLastRequest(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	log := p.documented("sink backup")
	awaitLoggedIDs(t, p.dir, p.documented("backup", "--json").succeeds().TS)
	p.primary.book("daily", "a", "monday", http.StatusOK)
	const payment = `{"id":"pay","if":[{"key":"a","value":"tuesday"}],"put":[{"key":"b","value":"paid"}]}`
	wantPayment := func(s *site, want int) {
		if status, answer := s.send(payment); status != want {
			t.Errorf("the payment got %d %s, want %d", status, answer, want)
		}
	}
	wantPayment(p.primary, http.StatusConflict)
	p.primary.payOnce("bare")
	p.primary.payOnce("of an earlier client")
	p.primary.payOnce("repeated")
	p.primary.commitKeyAlone("only of an earlier client")
	expired := awaitLoggedIDs(t, p.dir, p.primary.now())
	await(t, "the horizon", func() bool { return p.primary.begin("gc", "--force", "--horizon", expired.String()).Wait() == nil })
	var last string
	await(t, "the id's end", func() bool {
		var status int
		status, last = p.primary.send(booking("daily", "a", "tuesday"))
		return status == http.StatusOK
	})
	await(t, "the payment", func() bool { status, _ := p.primary.send(payment); return status == http.StatusOK })
	await(t, "the key's end", func() bool { return p.primary.payOnce("bare") == 0 })
	lastBare := p.primary.payOnce("bare")
	p.primary.commitKeyAlone("of an earlier client")
	p.primary.commitKeyAlone("only of an earlier client")
	await(t, "the last key's end", func() bool { return p.primary.payOnce("repeated") == 0 })
	lastUse := p.primary.payOnce("repeated")
	awaitLoggedIDs(t, p.dir, lastUse) // A segment has only one commit of a key.
	p.primary.commitKeyAlone("repeated")
	awaitLoggedIDs(t, p.dir, p.primary.now())
	log.kill()
	end := p.primary.now()
	p.primary.Stop()

	wantLast := func(s *site) {
		if got := s.book("daily", "a", "tuesday", http.StatusOK); got != last {
			t.Errorf("a request that was told %s is now told %s", last, got)
		}
		s.book("daily", "a", "monday", http.StatusUnprocessableEntity)
		wantPayment(s, http.StatusOK)
		if told := s.payOnce("bare"); told != lastBare {
			t.Errorf("a request without content that was told %d is now told %d", lastBare, told)
		}
		s.wantAmbiguous("of an earlier client")
		s.wantAmbiguous("repeated")
		s.wantAmbiguous("only of an earlier client")
	}
	p.standby.begin("restore", "--from", p.dir).succeeds()
	wantLast(p.standby)
	next := t.TempDir()
	p.standby.begin("backup", "--to", next).succeeds()
	p.standby.Stop()
	grandchild := start(t, cluster.Config{})
	grandchild.begin("restore", "--from", next).succeeds()
	wantLast(grandchild)
	grandchild.Stop()

	removeLoggedIDs(t, p.dir, expired, end)
	unsure := start(t, cluster.Config{})
	unsure.begin("restore", "--from", p.dir).succeeds()
	unsure.book("daily", "a", "tuesday", http.StatusGatewayTimeout)
	wantPayment(unsure, http.StatusGatewayTimeout)
}

func TestARestoreFromAnOlderBackupTakesDamagedIDsFromTheLatest(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Config{}), t.TempDir()
	first := s.book("1", "a", "booked", http.StatusOK)
	older := s.begin("backup", "--to", dir, "--json").succeeds().TS
	s.begin("consumer", "ack", "billing.periods", s.now().String()).succeeds()
	s.begin("backup", "--to", dir).succeeds()
	s.begin("sink", "backup", "--name", "log", "--to", dir, "--from", older.String(), "--interval", "1s")
	awaitLoggedIDs(t, dir, s.now())
	s.Stop()

	location, err := archive.Open(dir, "")
	must(t, err)
	backups, err := location.Backups(t.Context())
	must(t, err)
	must(t, os.Remove(filepath.Join(dir, backups[0].Manifest.Ids.Files[0].File.Path)))
	r := start(t, cluster.Config{})
	if got := r.begin("restore", "--from", dir, "--json").succeeds().Backup; got != older {
		t.Errorf("the restore began at %s, and billing needs %s", got, older)
	}
	if got := r.book("1", "a", "booked", http.StatusOK); got != first {
		t.Errorf("a request that was told %s is now told %s", first, got)
	}
	r.book("2", "a", "paid", http.StatusOK)
}

func TestARestoreOfABackupWithDamagedIDsSaysWhereElseTheyAre(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Config{}), t.TempDir()
	older := s.begin("backup", "--to", dir, "--json").succeeds().TS
	s.begin("sink", "backup", "--name", "log", "--to", dir, "--from", older.String(), "--interval", "1s")
	first := s.book("1", "a", "booked", http.StatusOK)
	awaitLoggedIDs(t, dir, s.begin("backup", "--to", dir, "--json").succeeds().TS)
	s.Stop()

	location, err := archive.Open(dir, "")
	must(t, err)
	backups, err := location.Backups(t.Context())
	must(t, err)
	must(t, os.Remove(filepath.Join(dir, backups[1].Manifest.Ids.Files[0].File.Path)))
	r := start(t, cluster.Config{})
	restore := r.begin("restore", "--from", dir)
	if restore.succeeds(); !strings.Contains(restore.stderr(), "with --backup") {
		t.Errorf("the restore says:\n%s", restore.stderr())
	}
	if answer := r.book("1", "a", "booked", http.StatusGatewayTimeout); !strings.Contains(answer, "rangefeed recover ids") {
		t.Errorf("a repeat is told %s", answer)
	}
	r.Stop()
	r = start(t, cluster.Config{})
	r.begin("restore", "--from", dir, "--backup", older.String()).succeeds()
	if got := r.book("1", "a", "booked", http.StatusOK); got != first {
		t.Errorf("a request that was told %s is now told %s", first, got)
	}
}

func TestAnIDStaysInDoubtThoughATransactionThatAskedForItCommits(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, cluster.Config{}), t.Context()
	s.begin("restore", "--from", backupAt(t, s.now())).succeeds()
	s.begin("recover", "ids", "--confirm").succeeds()
	s.payOnce("doubted")
	committed := s.payOnce("doubted")
	stores := s.awaitStatus("the stores", func(status *client.ClusterStatus) bool { return len(status.Stores) == 3 }).Stores
	s.lead(stores[0].ID)
	s.payOnce("doubted") // The store that stays has now applied it.
	for _, n := range s.Stores {
		if n.Addr() != stores[0].Address {
			n.Kill()
			must(t, os.RemoveAll(n.Dir))
		}
	}
	must(t, s.Start())
	lost := fmt.Sprintf("%d,%d", stores[1].ID, stores[2].ID)
	await(t, "the recovery", func() bool { return s.begin("recover", "ranges", "--lost", lost, "--confirm").Wait() == nil })

	db, err := kv.Connect(ctx, kv.Config{Control: s.ControlAddrs()})
	must(t, err)
	defer db.Close()
	for range 2 {
		_, err = db.Update(ctx, func(txn *kv.Txn) error {
			told, err := txn.Once(ctx, []byte("doubted"))
			if doubt, ok := errors.AsType[*kv.ForgottenError](err); !ok || doubt.Commit != committed {
				return cmp.Or(err, fmt.Errorf("a request that committed at %d is confirmed at %d after a recovery", committed, told))
			}
			return txn.Lock([]byte("another"))
		})
		must(t, err)
	}
}

// Nothing shows whether the second commit was a repeat, or a new use after the first had expired.
func TestAnIDThatAnEarlierClientRepeatedIsInDoubtOnlyAfterARestore(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	p.documented("sink backup")
	awaitLoggedIDs(t, p.dir, p.documented("backup", "--json").succeeds().TS)
	p.primary.payOnce("request")
	first := p.primary.payOnce("request")
	awaitLoggedIDs(t, p.dir, first)
	p.primary.commitKeyAlone("request")
	p.primary.commitKeyAlone("never repeated")
	awaitLoggedIDs(t, p.dir, p.primary.now())
	if told := p.primary.payOnce("request"); told != first {
		t.Errorf("a request that committed at %d is now told %d", first, told)
	}
	only := p.primary.payOnce("never repeated")
	p.standby.begin("restore", "--from", p.dir).succeeds()
	p.standby.wantAmbiguous("request")
	if told := p.standby.payOnce("never repeated"); told == 0 || told != only {
		t.Errorf("an earlier client's request that committed at %d is now told %d", only, told)
	}
}
