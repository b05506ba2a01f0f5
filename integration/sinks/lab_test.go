//go:build integration

package sinks

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/kvtest"
	"github.com/rangefeed/rangefeed/internal/lab/note"
)

// patience bounds each wait.
const patience = 2 * time.Minute

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, check func() error) {
	t.Helper()
	err := check()
	for began := time.Now(); err != nil && time.Since(began) < patience; err = check() {
		time.Sleep(20 * time.Millisecond)
	}
	must(t, err)
}

// A lab is a cluster and its clients.
type lab struct {
	*cluster.Cluster
	feed *client.Client
	db   *txnkv.Client
	env  []string // For its sinks.
	// binary runs its sinks, if they are not of this build.
	binary string
}

func startLab(t testing.TB) lab {
	c := clustertest.Start(t, cluster.Config{Captures: 1})
	feed, feedErr := client.New(client.Config{Addresses: c.CaptureAddrs()})
	db, err := kv.Open(t.Context(), kv.Config{Control: c.ControlAddrs()})
	must(t, feedErr, err)
	t.Cleanup(func() { _, _ = feed.Close(), db.Close() })
	return lab{Cluster: c, feed: feed, db: db}
}

func (l lab) now(t testing.TB) client.Timestamp {
	now, err := l.feed.Now(t.Context())
	must(t, err)
	return now
}

// commit takes keys and values in turn. An empty value is a delete.
func (l lab) commit(t testing.TB, pairs ...string) {
	_, err := kvtest.Commit(t.Context(), l.db, func(txn *txnkv.KVTxn) error {
		for pair := range slices.Chunk(pairs, 2) {
			if pair[1] == "" {
				must(t, txn.Delete([]byte(pair[0])))
			} else {
				must(t, txn.Set([]byte(pair[0]), []byte(pair[1])))
			}
		}
		return nil
	})
	must(t, err)
}

// A process is a running sink.
type process struct {
	*exec.Cmd
	t   testing.TB
	log string
}

func (l lab) start(t testing.TB, args ...string) process {
	p := process{exec.CommandContext(t.Context(), cmp.Or(l.binary, clustertest.Binary(t)), append([]string{"sink"}, args...)...), t, filepath.Join(t.TempDir(), "log")}
	log, err := os.Create(p.log)
	must(t, err)
	p.Env, p.Stdout, p.Stderr = slices.Concat(os.Environ(), l.env, []string{"RANGEFEED_CAPTURE=" + l.CaptureAddrs()[0]}), log, log
	must(t, p.Start(), log.Close())
	t.Cleanup(func() {
		if _ = p.Wait(); t.Failed() {
			note.Printf(t, "%v said:\n%.4000s", args, p.output())
		}
	})
	return p
}

// catchUp starts a sink that ends at the present.
func (l lab) catchUp(t testing.TB, args ...string) process {
	return l.start(t, append(args[:len(args):len(args)], "--until", l.now(t).String())...)
}

func (p process) output() string {
	text, _ := os.ReadFile(p.log)
	return string(text)
}

func (p process) says(text string) {
	p.t.Helper()
	eventually(p.t, func() error {
		if !strings.Contains(p.output(), text) {
			return errors.New("the sink does not say " + text + ":\n" + p.output())
		}
		return nil
	})
}

// goesOn waits until a sink has acknowledged the present or has logged a refusal, and reports whether it was the former.
func (l lab) goesOn(p process, name, refusal string) (acknowledged bool) {
	p.t.Helper()
	now := l.now(p.t)
	eventually(p.t, func() error {
		c, err := l.feed.Consumer(p.t.Context(), name)
		if acknowledged = err == nil && c.TS >= now; acknowledged || strings.Contains(p.output(), refusal) {
			return nil
		}
		return errors.Join(errors.New("the sink neither goes on nor refuses to"), err)
	})
	return acknowledged
}

func (p process) exits(code int, saying string) process {
	p.t.Helper()
	defer time.AfterFunc(patience, func() { _ = p.Process.Kill() }).Stop()
	if _ = p.Wait(); p.ProcessState.ExitCode() != code || !strings.Contains(p.output(), saying) {
		p.t.Fatalf("%v: %s, want %d and %q\n%s", p.Args[1:], p.ProcessState, code, saying, p.output())
	}
	return p
}

func tablesFile(t testing.TB, text string) string {
	path := filepath.Join(t.TempDir(), "tables.yaml")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}
