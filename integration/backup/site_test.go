package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/kvtest"
	"github.com/rangefeed/rangefeed/internal/lab/note"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// stepTimeout bounds each wait.
const stepTimeout = 3 * time.Minute

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > stepTimeout {
			t.Fatalf("waited too long for %s", what)
		}
	}
}

// A site is a cluster and its clients.
type site struct {
	*cluster.Cluster
	t     testing.TB
	admin *client.Admin
	feed  *client.Client
	// These are for commands.
	env        []string
	workingDir string
}

// start gives env to every node and every command.
func start(t testing.TB, cfg cluster.Config, env ...string) *site {
	cfg.Captures = 1
	customize := cfg.Customize
	cfg.Customize = func(n *cluster.Node) {
		if n.Env = append(n.Env, env...); customize != nil {
			customize(n)
		}
	}
	c := clustertest.Start(t, cfg)
	admin, adminErr := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs(), Certs: c.AdminCerts})
	feed, err := client.New(client.Config{Addresses: c.CaptureAddrs(), Certs: c.AdminCerts})
	must(t, adminErr, err)
	t.Cleanup(func() { admin.Close(); _ = feed.Close() })
	return &site{Cluster: c, t: t, admin: admin, feed: feed, env: append([]string{
		"RANGEFEED_CONTROL=" + strings.Join(c.ControlAddrs(), ","), "RANGEFEED_CAPTURE=" + c.CaptureAddrs()[0], "RANGEFEED_CERTS=" + c.AdminCerts,
	}, env...)}
}

// A command is a verb that runs as a process of its own.
type command struct {
	*exec.Cmd
	t      testing.TB
	stdout bytes.Buffer
	log    string // The file that has its stderr.
}

func (s *site) begin(args ...string) *command {
	ctx, cancel := context.WithCancel(s.t.Context())
	c := &command{Cmd: exec.CommandContext(ctx, clustertest.Binary(s.t), args...), t: s.t, log: filepath.Join(s.t.TempDir(), "log")}
	log, err := os.Create(c.log)
	must(s.t, err)
	defer log.Close()
	c.Dir, c.Env, c.Stdout, c.Stderr = s.workingDir, append(os.Environ(), s.env...), &c.stdout, log
	must(s.t, c.Start())
	s.t.Cleanup(func() {
		awaited := c.ProcessState != nil
		cancel()
		if _ = c.Wait(); s.t.Failed() && !awaited {
			note.Printf(s.t, "%v said:\n%.4000s", args, c.stderr())
		}
	})
	return c
}

// Wait kills a command that does not end in time. One that nobody waits for, such as a log's sink, lasts as long as its test.
func (c *command) Wait() error {
	defer time.AfterFunc(stepTimeout, func() { _ = c.Process.Kill() }).Stop()
	return c.Cmd.Wait()
}

func (c *command) stderr() string {
	text, _ := os.ReadFile(c.log)
	return string(text)
}

func (c *command) awaitLine(text string) {
	c.t.Helper()
	await(c.t, text, func() bool { return strings.Contains(c.stderr(), text) })
}

func (c *command) kill() {
	_ = c.Process.Kill()
	_ = c.Wait()
}

// An outcome has the fields of the verbs' JSON that the tests look at.
type outcome struct {
	TS, Backup, At client.Timestamp
	Count, Bytes   uint64
	Changes        struct{ Count uint64 }
	Backups        []struct{ TS, Until client.Timestamp }
	Losses         []client.Loss
}

func (c *command) succeeds() (o outcome) {
	c.t.Helper()
	if err := c.Wait(); err != nil {
		c.t.Fatalf("%v: %v\n%s", c.Args[1:], err, c.stderr())
	}
	if c.Args[len(c.Args)-1] == "--json" {
		must(c.t, json.Unmarshal(c.stdout.Bytes(), &o))
	}
	return o
}

func (c *command) fails(code int, with string) {
	c.t.Helper()
	if _ = c.Wait(); c.ProcessState.ExitCode() != code || !strings.Contains(c.stderr(), with) {
		c.t.Fatalf("%v: %s, want %d and %q\n%s", c.Args[1:], c.ProcessState, code, with, c.stderr())
	}
}

func (s *site) db() *txnkv.Client {
	db, err := kv.Open(s.t.Context(), kv.Config{Control: s.ControlAddrs()})
	must(s.t, err)
	s.t.Cleanup(func() { _ = db.Close() })
	return db
}

func (s *site) now() client.Timestamp {
	now, err := s.feed.Now(s.t.Context())
	must(s.t, err)
	return now
}

const keys = 6000

// key has a zero byte and is not UTF-8.
func key(i int) []byte { return fmt.Appendf(nil, "k\x00%05d\xff", i) }

// fill writes about 6 MB to six ranges.
func (s *site) fill() {
	must(s.t, s.admin.SplitAndScatter(s.t.Context(), key(500), key(1000), key(2000), key(3000), key(4500)))
	db := s.db()
	for i := 0; i < keys; i += 200 {
		_, err := kvtest.Commit(s.t.Context(), db, func(txn *txnkv.KVTxn) error {
			for j := i; j < i+200; j++ {
				must(s.t, txn.Set(key(j), bytes.Repeat(key(j), 1+j%250)))
			}
			return nil
		})
		must(s.t, err)
	}
}

// putLargest writes the longest key and the longest value that there can be. The value does not compress.
func (s *site) putLargest(prefix string) {
	value := make([]byte, change.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	_, err := kvtest.Commit(s.t.Context(), s.db(), func(txn *txnkv.KVTxn) error {
		return txn.Set(fmt.Appendf(nil, "%-*s", change.MaxKeyBytes, prefix), value)
	})
	must(s.t, err)
}

func (s *site) crashAndRestart() {
	for _, n := range s.Nodes() {
		n.Kill()
	}
	must(s.t, s.Start(), s.WaitReady(s.t.Context()))
}

// write puts and deletes keys, the low ones more often, until it is stopped. It ignores failures, since the stores say what committed.
func (s *site) write() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	db, random := s.db(), rand.New(rand.NewPCG(1, 2))
	var writer sync.WaitGroup
	writer.Go(func() {
		for n := 0; sleep.For(ctx, 2*time.Millisecond); n++ {
			if txn, err := db.Begin(); err == nil {
				for range 4 {
					_ = txn.Set(key(random.IntN(1+random.IntN(keys))), fmt.Append(nil, n))
				}
				_ = txn.Delete(key(random.IntN(1 + random.IntN(keys))))
				_ = txn.Commit(s.t.Context())
			}
		}
	})
	stop = func() { cancel(); writer.Wait() }
	s.t.Cleanup(stop)
	return stop
}

// rows reads with TiKV's client, which shares no code with backups.
func (s *site) rows(at client.Timestamp) map[string]string {
	rows := map[string]string{}
	it, err := s.db().GetSnapshot(uint64(at)).Iter(nil, nil)
	for ; err == nil && it.Valid(); err = it.Next() {
		rows[string(it.Key())] = string(it.Value())
	}
	must(s.t, err)
	return rows
}

func (s *site) wantRows(at client.Timestamp, want map[string]string) {
	s.t.Helper()
	if got := s.rows(at); !maps.Equal(got, want) || len(want) == 0 {
		s.t.Errorf("at %s the restored cluster has %d rows, which differ from the original's %d", at, len(got), len(want))
	}
}

// read returns a feed's changes, and the history of its end.
func read(ctx context.Context, feed *client.Client, o client.Options) (changes []byte, history string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return readToTheEnd(ctx, feed, o)
}

func readToTheEnd(ctx context.Context, feed *client.Client, o client.Options) (changes []byte, history string, _ error) {
	r, err := feed.Read(ctx, o)
	if err != nil {
		return nil, "", err
	}
	defer r.Close()
	for b, err := range r.Batches(ctx) {
		if err != nil {
			return nil, "", err
		}
		changes = append(changes, b.Changes...)
	}
	return changes, r.History(), nil
}

func (s *site) wantNoHoldOfABackup() {
	s.t.Helper()
	consumers, err := s.feed.Consumers(s.t.Context())
	if must(s.t, err); strings.Contains(fmt.Sprint(consumers), "rangefeed-backup") {
		s.t.Errorf("history is still held: %v", consumers)
	}
}

func glob(t testing.TB, dir, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	must(t, err)
	return paths
}
