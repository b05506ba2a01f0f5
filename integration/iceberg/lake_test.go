//go:build integration

package iceberg

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

const patience = 3 * time.Minute

func TestMain(m *testing.M) {
	outside.UseS3Keys()
	m.Run()
}

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func same(t testing.TB, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

// A lake is a catalog, with a session of Spark.
type lake struct {
	*outside.Iceberg
	mu         sync.Mutex
	statements io.Writer
	answers    *json.Decoder
	log        string
}

// A sparkRelease is the names in fetch.sh of Spark and of Iceberg's jars.
type sparkRelease struct{ python, jars string }

var newSpark, oldSpark = sparkRelease{"engines", "iceberg"}, sparkRelease{"iceberg-old", "iceberg-old"}

func startLake(t testing.TB, spark sparkRelease) *lake {
	l := &lake{Iceberg: outside.StartIceberg(t), log: filepath.Join(t.TempDir(), "log")}
	cmd := exec.Command(outside.Fetched(spark.python, "bin", "python"), outside.Root("integration", "python", "spark_iceberg.py"),
		outside.Fetched(spark.jars, "jars"), l.Catalog, outside.TableBucket, l.S3)
	cmd.Args = append(cmd.Args, outside.ShortLivedJVM...)
	log, logErr := os.Create(l.log)
	in, inErr := cmd.StdinPipe()
	out, err := cmd.StdoutPipe()
	cmd.Dir, cmd.Env, cmd.Stderr = t.TempDir(), append(l.ReaderEnv(), "SPARK_LOCAL_IP=127.0.0.1"), log
	must(t, logErr, inErr, err, cmd.Start())
	t.Cleanup(func() { _, _ = in.Close(), cmd.Wait() })
	l.statements, l.answers = in, json.NewDecoder(out)
	return l
}

// spark returns a statement's rows, with bars between the columns.
func (l *lake) spark(t testing.TB, statement string) []string {
	t.Helper()
	rows := l.ask(t, statement)
	if len(rows) == 1 && strings.HasPrefix(rows[0], "error: ") {
		t.Fatal(statement, ": ", rows[0])
	}
	return rows
}

func (l *lake) sparkFails(t testing.TB, statement, words string) {
	t.Helper()
	if rows := l.ask(t, statement); len(rows) != 1 || !strings.HasPrefix(rows[0], "error: ") || !strings.Contains(rows[0], words) {
		t.Errorf("%s gives %q, want an error with %q", statement, rows, words)
	}
}

func (l *lake) ask(t testing.TB, statement string) (rows []string) {
	t.Helper()
	l.mu.Lock()
	defer l.mu.Unlock()
	fmt.Fprintln(l.statements, statement)
	if err := l.answers.Decode(&rows); err != nil {
		log, _ := os.ReadFile(l.log)
		t.Fatalf("Spark has ended: %v\n%s", err, log)
	}
	return rows
}

// A site is a lake and a cluster.
type site struct {
	*lake
	capture string
	db      *txnkv.Client
}

func startSite(t testing.TB, spark sparkRelease) site {
	l, c := startLake(t, spark), clustertest.Start(t, cluster.Config{Captures: 1})
	db, err := kv.Open(t.Context(), kv.Config{Control: c.ControlAddrs()})
	must(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return site{l, c.CaptureAddrs()[0], db}
}

// commit makes one transaction. An empty value is a delete.
func (s site) commit(t testing.TB, writes map[string]string) {
	txn, err := s.db.Begin()
	must(t, err)
	for key, value := range writes {
		if value == "" {
			must(t, txn.Delete([]byte(key)))
		} else {
			must(t, txn.Set([]byte(key), []byte(value)))
		}
	}
	must(t, txn.Commit(t.Context()))
}

// sink runs one up to the present, into the namespace of its name, and returns that checkpoint. It must be refused with some words, if any are given.
func (s site) sink(t testing.TB, name, tables, refusal string, flags ...string) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "tables.yaml")
	now, err := s.db.GetTimestamp(t.Context())
	must(t, err, os.WriteFile(file, []byte(outside.Sparse("tables: {"+tables+"}")), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	args := slices.Concat([]string{"sink"}, s.Flags(name), []string{"--name", name, "--tables", file, "--capture", s.capture, "--until", fmt.Sprint(now)}, flags)
	if out, err := exec.CommandContext(ctx, clustertest.Binary(t), args...).CombinedOutput(); ctx.Err() != nil || (err != nil) != (refusal != "") || !strings.Contains(string(out), refusal) {
		t.Fatalf("the sink ended with %v, want the refusal %q\n%.4000s", err, refusal, out)
	}
	return fmt.Sprint(now)
}
