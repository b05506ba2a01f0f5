package main

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func everyVerb(cmd *cobra.Command) []*cobra.Command {
	all := []*cobra.Command{cmd}
	for _, sub := range cmd.Commands() {
		all = append(all, everyVerb(sub)...)
	}
	return all
}

// anything is a flag's value that accepts any text, and keeps none.
type anything struct{ pflag.Value }

func (anything) Set(string) error { return nil }

// parseOnly runs a command line up to the point at which its verb would begin.
// Flags that keep one value take any text, so the test needs no example of each.
func parseOnly(t *testing.T, line ...string) error {
	root := newRoot(func() {})
	for _, verb := range everyVerb(root) {
		verb.Args, verb.PreRunE, verb.RunE = cobra.ArbitraryArgs, nil, func(*cobra.Command, []string) error { return nil }
		verb.LocalFlags().VisitAll(func(f *pflag.Flag) {
			delete(f.Annotations, cobra.BashCompOneRequiredFlag)
			if _, isList := f.Value.(pflag.SliceValue); !isList {
				f.Value = anything{f.Value}
			}
		})
	}
	_, err := execute(t.Context(), root, line)
	return err
}

func TestEveryFlagOfEveryVerbRefusesASecondValueOrKeepsBoth(t *testing.T) {
	var refused int
	for _, verb := range everyVerb(newRoot(nil)) {
		path := strings.Fields(verb.CommandPath())[1:]
		verb.InheritedFlags() // This adds them to Flags.
		verb.Flags().VisitAll(func(f *pflag.Flag) {
			once := append(slices.Clone(path), "--"+f.Name+"=true")
			if err := parseOnly(t, once...); err != nil {
				t.Errorf("rangefeed %s: %v", once, err)
			}
			err := parseOnly(t, append(once, "--"+f.Name+"=false")...)
			if says := strings.Contains(f.Usage, "repeat") || strings.Contains(f.Value.Type(), "Slice"); says && err == nil {
				return
			}
			if refused++; err == nil || !strings.Contains(err.Error(), "--"+f.Name+" is given more than once") {
				t.Errorf("%s --%s, given twice: %v. Its help must say so if it can be repeated", verb.CommandPath(), f.Name, err)
			}
		})
	}
	if refused < 300 {
		t.Errorf("only %d flags were tried", refused)
	}
}

// refuses runs a command line that must fail before it does anything. One that
// gets further finds its context ended.
func refuses(t *testing.T, line, saying string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var out, errs bytes.Buffer
	code := Run(ctx, strings.Fields(line), strings.NewReader(""), &out, &errs)
	if code != exitUsage || out.Len() > 0 || !strings.Contains(errs.String(), saying) {
		t.Errorf("rangefeed %s: exit %d, want %d and the words %q\n%s%s", line, code, exitUsage, saying, &out, &errs)
	}
}

func TestEveryVerbRefusesArgumentsThatItDoesNotTake(t *testing.T) {
	for _, verb := range everyVerb(newRoot(nil))[1:] {
		if !strings.Contains(verb.Use, "...") {
			takes := len(strings.Fields(verb.Use)) - 1
			if verb.ValidateArgs(slices.Repeat([]string{"1"}, takes+1)) == nil {
				t.Errorf("%s accepts %d arguments", verb.UseLine(), takes+1)
			}
		}
	}
}

func TestValuesThatWouldBeIgnoredAreBadUsage(t *testing.T) {
	t.Chdir(t.TempDir())
	const node = " --data d --listen 127.0.0.1:0 "
	for line, saying := range map[string]string{
		"tail --from 1 --from 2":                                             "--from is given more than once",
		"--log-level warn tail --log-level error":                            "--log-level is given more than once",
		"status -w --watch=false":                                            "--watch is given more than once",
		"status --control a:1 --control b:1":                                 "commas between",
		"tail" + strings.Repeat(" --prefix a", 65):                           "limit of 64",
		"sink parquet --name w --to lake --s3-endpoint http://a":             "--s3-endpoint has no effect",
		"sink opensearch --name s --index i --url http://a --tls-ca ca.pem":  "--tls-ca has no effect",
		"sink kafka --name k --brokers a:1 --topic t --tls=false --tls-ca f": "--tls has no effect",
		"sink kafka --name k --brokers a:1 --topic t --sasl-user u":          "--sasl-user has no effect",
		"tail --consumer=":                                                   "name",
		"tail --snapshot-after k --from 1":                                   "--snapshot",
		"tail --snapshot-after k --snapshot":                                 "--from",
		"kv scan a --prefix b":                                               "--prefix has no effect",
		"kv scan --prefix a --prefix b":                                      "more than once",
		"kv scan --prefix YQ== --base64":                                     "--base64 has no effect",
		"kv put k 1 other 2 k 3":                                             "more than once",
		"range move k --to 0":                                                "begin at 1",
		"range move k --from 0":                                              "begin at 1",
		"range transfer k --to 0":                                            "begin at 1",
		"control" + node + "--peer-listen 127.0.0.1:1":                       "need --peers",
		"control" + node + "--peer-advertise 127.0.0.1:1":                    "need --peers",
		"store" + node + "--max-connections 0":                               "above zero",
		"capture" + node + "--max-consumer-connections 5":                    "without --certs",
		"up --captures 0 --capture-listen 127.0.0.1:1":                       "--capture-listen has no effect",
		"bench watch --control a:1 --start 1 --out o --every 0s":             "--every",
	} {
		refuses(t, line, saying)
	}
}

func TestIdleFlagsOfTheLabAreNamed(t *testing.T) {
	// Each line has a second mistake, so that nothing is started.
	for line, saying := range map[string]string{
		"verify --rate 0 --captures 0 --shards 2":         "--shards has no effect",
		"bench --rate 0 --control 127.0.0.1:1 --stores 5": "--stores has no effect",
		"bench --rate 0 --capture 127.0.0.1:1":            "--capture has no effect",
		"bench --rate 0 --captures 0 --consumers 2":       "--consumers has no effect",
	} {
		refuses(t, line, saying)
	}
}

func TestTwinsThatAreIgnoredAreNamed(t *testing.T) {
	t.Setenv("RANGEFEED_BASE64", "true")
	t.Setenv("RANGEFEED_CONTORL", "10.0.0.1:7400")
	t.Setenv("RANGEFEED_CONTROLS", "3") // Verify's.
	t.Setenv("RANGEFEED_SERVICE_HOST", "10.0.0.1")
	_, _, stderr := runLine(t, "kv scan --start b --end a")
	for _, want := range []string{"RANGEFEED_BASE64 has no effect", "did you mean RANGEFEED_CONTROL?", "--end is not above --start"} {
		if !strings.Contains(stderr, want) || strings.Count(stderr, "WARN") != 2 {
			t.Errorf("want two warnings, and %q, in:\n%s", want, stderr)
		}
	}
}

func TestSingularOfATwinGetsAWarningThoughAnotherVerbReadsIt(t *testing.T) {
	t.Setenv("RANGEFEED_TABLE", "tables.yaml")
	if _, _, stderr := runLine(t, "sink kafka --brokers localhost:1"); !strings.Contains(stderr, "did you mean RANGEFEED_TABLES?") {
		t.Errorf("there is no warning in:\n%s", stderr)
	}
}

func TestTheWarningOfAnIgnoredTwinIsLoggedLikeAnyOther(t *testing.T) {
	t.Setenv("RANGEFEED_CONTROL", "10.0.0.1:7400")
	if _, _, stderr := runLine(t, "bench --scenario none --log-json"); !strings.Contains(stderr, `"msg":"RANGEFEED_CONTROL is ignored here`) {
		t.Errorf("there is no warning in JSON in:\n%s", stderr)
	}
}

func TestPermitsIgnoreTheRackOfAStoresMachine(t *testing.T) {
	t.Setenv("RANGEFEED_RACK", "r1")
	control := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), `"rack"`) {
			t.Errorf("%s got %s", r.URL, body)
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer control.Close()
	for line, want := range map[string]int{"take 7": 0, "release 7": 0, "take": 2, "release": 2} {
		if code, _, stderr := runLine(t, "permit "+line+" --control "+control.Listener.Addr().String()); code != want {
			t.Errorf("permit %s exits with %d: %s", line, code, stderr)
		}
	}
}

func TestBenchLeavesAKeptClusterAlone(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, "store0"), 0o700); err != nil {
		t.Fatal(err)
	}
	// With too few stores, nothing is started in any case.
	if _, _, stderr := runLine(t, "bench --stores 2 --data "+dir); !strings.Contains(stderr, "is not empty") {
		t.Errorf("bench would use the directory:\n%s", stderr)
	}
	t.Setenv("RANGEFEED_DATA", dir)
	if _, _, stderr := runLine(t, "bench --stores 2"); !strings.Contains(stderr, "RANGEFEED_DATA is ignored") {
		t.Errorf("bench would use the directory of another verb:\n%s", stderr)
	}
}
