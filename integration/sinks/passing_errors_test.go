//go:build integration

package sinks

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestAnUpgradedWebhookGetsPastPreviousValuesThatItsEndpointRefuses(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	for name, code := range map[string]int{"small": http.StatusRequestEntityTooLarge, "strict": http.StatusBadRequest} {
		var booked atomic.Bool
		endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), `"before"`) {
				w.WriteHeader(code)
			} else if json.Valid(body) && strings.Contains(string(body), `"key":"`+name+`","value":"booked"}`) {
				booked.Store(true)
			}
		}))
		defer endpoint.Close()
		outbox := t.TempDir()
		args := []string{"webhook", "--name", name, "--to", endpoint.URL, "--outbox", outbox}
		l.commit(t, name, "offered")
		l.catchUp(t, args...).exits(0, "")
		commits, _ := filepath.Glob(outbox + "/*/commits/*")
		last, err := os.ReadFile(commits[len(commits)-1])
		must(t, err, os.WriteFile(commits[len(commits)-1], []byte(strings.Replace(string(last), `,"before":false`, "", 1)), 0o600))
		l.commit(t, name, "booked")
		refused := l.catchUp(t, args...)
		refused.says("needs none, start the sink with --before=false")
		_ = refused.Process.Kill() // It may be one that tries again.
		if l.catchUp(t, append(args, "--before=false")...).exits(0, ""); !booked.Load() {
			t.Errorf("the %s endpoint lacks the change", name)
		}
	}
}

func TestARunningAvroSinkRidesOutItsRegistrysRefusals(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	var refusals, code atomic.Int32
	var schema atomic.Value
	registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusals.Add(-1) >= 0 {
			w.WriteHeader(int(code.Load()))
			return
		}
		var posted struct{ Schema string }
		if json.NewDecoder(r.Body).Decode(&posted) == nil {
			schema.Store(posted.Schema)
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"id": 7, "schema": schema.Load()})
	}))
	defer registry.Close()
	l.commit(t, "load/1", "1")
	running := l.start(t, "kafka", "--brokers", k.Addr, "--topic=loads", "--format=avro", "--schema-registry", registry.URL)
	running.says("copying") // The cluster has its position a moment before it has begun.
	for _, next := range []int32{http.StatusUnauthorized, http.StatusNotFound, 0} {
		if !l.goesOn(running, "loads", "rangefeed sink kafka: ") {
			t.Fatalf("the sink has ended at a passing %d", code.Load())
		}
		if code.Store(next); next != 0 {
			refusals.Store(3)
			l.commit(t, "load/1", "2")
		}
	}
}

func TestALedgerRidesOutATriggerWhoseOutsideCallFails(t *testing.T) {
	b := startBooks(t)
	const loads = `loads: {prefix: load/, columns: {miles: bigint}}`
	b.run(loads).exits(0, "")
	_, err := connect(t, b.url).Exec(t.Context(), `CREATE SEQUENCE calls;
		CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF nextval('calls') <= 3 THEN RAISE external_routine_exception; END IF; RETURN NEW; END$$;
		CREATE TRIGGER tell BEFORE INSERT ON loads FOR EACH ROW EXECUTE FUNCTION tell()`)
	must(t, err)
	b.commit(t, "load/1", `{"miles":1}`)
	b.run(loads).exits(0, "connecting again")
}
