//go:build integration

package sinks

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

// A slip is a mistake on a second copy's command line. Its flag takes the place of any with the same name.
type slip struct{ flag, refusal string }

// outlasts requires that a sink named "sound" goes on after each slip.
func (l lab) outlasts(t *testing.T, args []string, slips ...slip) {
	file := func(columns string) string {
		return "--tables=" + tablesFile(t, `tables: {loads: {prefix: load/, columns: {`+columns+`}}}`)
	}
	args = append(args, "--name=sound", file("miles: bigint"))
	l.commit(t, "load/0", `{"miles":0}`)
	sound := l.start(t, args...)
	sound.says("copying")
	slips = append(slips, slip{file("miles: boolean"), "nothing has been changed"}, slip{"--until=1", "already past"},
		slip{"--partition=0/2", "was loaded with"}, slip{"--resend=lodas", "no table"})
	goesOn := func(after string) {
		l.commit(t, "load/1", fmt.Sprintf(`{"miles":%d}`, len(after)))
		if !l.goesOn(sound, "sound", "taken over") {
			t.Fatalf("the sound copy has ended after %s", after)
		}
	}
	goesOn("its start")
	for _, s := range slips {
		name, _, _ := strings.Cut(s.flag, "=")
		others := slices.DeleteFunc(slices.Clone(args), func(arg string) bool { return strings.HasPrefix(arg, name+"=") })
		second := l.start(t, append(others, s.flag)...)
		second.says(s.refusal)
		_ = second.Process.Kill() // It may be one that tries again.
		goesOn(s.flag)
	}
}

func TestAWebhookOutlastsACopyWithWrongSettings(t *testing.T) {
	t.Parallel()
	e, wrong := startNumberedEndpoint(t), httptest.NewServer(http.NotFoundHandler())
	defer wrong.Close()
	broken := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer broken.Close()
	startLab(t).outlasts(t, []string{"webhook", "--to=" + e.url, "--outbox=" + t.TempDir(), "--before=true"},
		slip{"--to=" + wrong.URL, "check --to"}, slip{"--to=" + strings.Replace(e.url, "http", "https", 1), "check --to"},
		slip{"--to=" + broken.URL, "EOF"}, slip{"--before=false", "give --before again"})
}

func TestALedgerOutlastsACopyWithWrongSettings(t *testing.T) {
	t.Parallel()
	url := outside.StartPostgres(t).URL
	_, err := connect(t, url).Exec(t.Context(), `CREATE ROLE clerk LOGIN; ALTER DEFAULT PRIVILEGES GRANT SELECT, INSERT, UPDATE ON TABLES TO clerk`)
	must(t, err)
	startLab(t).outlasts(t, []string{"postgres", "--url=" + url, "--history=true"},
		slip{"--history=false", "was loaded with"}, slip{"--period=1m", "was loaded with"},
		slip{"--url=" + strings.Replace(url, "//postgres@", "//clerk@", 1), "DELETE"})
}

func TestAKafkaSinkOutlastsACopyWithWrongSettings(t *testing.T) {
	t.Parallel()
	startLab(t).outlasts(t, []string{"kafka", "--brokers=" + outside.StartKafka(t).Addr},
		slip{"--format=debezium", "was loaded with"}, slip{"--transaction-timeout=24h", "INVALID_TRANSACTION_TIMEOUT"})
}
