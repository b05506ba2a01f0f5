package capture

import (
	"context"
	"errors"
	"fmt"
	"os"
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
)

// A site is a cluster of real processes with a capture node.
type site struct {
	*testing.T
	ctx     context.Context
	capture *cluster.Node
	admin   *client.Admin
	feed    *client.Client
	db      *txnkv.Client
	keys    []string // As committed.
}

func startSite(t *testing.T, flags ...string) *site {
	return siteOf(t, clustertest.Start(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Capture: flags}}))
}

func siteOf(t *testing.T, c *cluster.Cluster) *site {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	s := &site{T: t, ctx: ctx, capture: c.Captures[0]}
	var err error
	s.admin, err = client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	s.must(err)
	s.feed, err = client.New(client.Config{Addresses: c.CaptureAddrs()})
	s.must(err)
	s.db, err = kv.Open(ctx, kv.Config{Control: c.ControlAddrs()})
	s.must(err)
	t.Cleanup(func() { s.admin.Close(); s.must(errors.Join(s.feed.Close(), s.db.Close())) })
	return s
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) now() client.Timestamp {
	ts, err := s.db.GetTimestamp(s.ctx)
	s.must(err)
	return client.Timestamp(ts)
}

// commit writes n new keys of 10 KB each in one transaction.
func (s *site) commit(n int) {
	for range n {
		s.keys = append(s.keys, fmt.Sprintf("k%06d", len(s.keys)))
	}
	_, err := kvtest.Commit(s.ctx, s.db, func(txn *txnkv.KVTxn) error {
		for _, key := range s.keys[len(s.keys)-n:] {
			s.must(txn.Set([]byte(key), make([]byte, 10_000)))
		}
		return nil
	})
	s.must(err)
}

// read returns the keys that changed between from and now.
func (s *site) read(from client.Timestamp) (keys []string, err error) {
	r, err := s.feed.Read(s.ctx, client.Options{From: &from, Until: new(s.now())})
	if err != nil {
		return nil, err
	}
	defer r.Close()
	for batch, err := range r.Batches(s.ctx) {
		if err != nil {
			return nil, err
		}
		for c := range batch.Changes.Records() {
			keys = append(keys, string(c.Key()))
		}
	}
	return keys, nil
}

func (s *site) expect(when string, from client.Timestamp, want []string) {
	s.Helper()
	if got, err := s.read(from); err != nil || !slices.Equal(got, want) {
		s.Fatalf("%s: %d keys and error %v, want the %d committed", when, len(got), err, len(want))
	}
}

func TestNodeServesTheSameFeedWhateverBecameOfItsDisk(t *testing.T) {
	s := startSite(t, "--memory=32MiB", "--disk=4MiB")
	from, dir, old := s.now(), s.capture.Dir, filepath.Join(t.TempDir(), "old")
	eachSegment := func(edit func([]byte) []byte) func() error {
		return func() error {
			paths, err := filepath.Glob(filepath.Join(dir, "feed", "log", "*"))
			for _, path := range paths {
				b, errRead := os.ReadFile(path)
				err = errors.Join(err, errRead, os.WriteFile(path, edit(b), 0o600))
			}
			return err
		}
	}
	for _, disk := range []struct {
		name string
		make func() error
	}{
		{"intact", func() error { return os.CopyFS(old, os.DirFS(dir)) }},
		{"torn", eachSegment(func(b []byte) []byte { return b[:len(b)*2/3] })},
		{"corrupt", eachSegment(func(b []byte) []byte { clear(b[len(b)/3 : len(b)/2]); return b })},
		{"old", func() error { return errors.Join(os.RemoveAll(dir), os.Rename(old, dir)) }},
		{"missing", func() error { return os.RemoveAll(dir) }},
	} {
		for range 10 {
			s.commit(5)
		}
		s.expect("before the crash", from, s.keys)
		s.capture.Kill()
		s.commit(5)
		s.must(errors.Join(disk.make(), s.capture.Start()))
		s.commit(5)
		s.expect(disk.name, from, s.keys)
	}
	s.commit(1000)
	s.expect("with a transaction larger than the disk", from, s.keys)
}

func TestNodeThatGarbageCollectionOvertakesRefusesTheGapAndGoesOn(t *testing.T) {
	s := startSite(t)
	from := s.now()
	s.commit(1)
	s.expect("at first", from, s.keys)

	s.capture.Pause()
	// A range that changes leader must be subscribed to again, from the old checkpoint.
	_, err := s.admin.Transfer(s.ctx, []byte("k"), 0)
	s.must(err)
	s.commit(1)
	horizon := s.now()
	for _, err := s.admin.ForceGC(s.ctx, horizon); err != nil; _, err = s.admin.ForceGC(s.ctx, horizon) {
		s.must(s.ctx.Err())
		time.Sleep(100 * time.Millisecond) // Control has yet to hear that this is resolved.
	}
	s.commit(1)
	// Stores learn the horizon a moment after control has published it.
	time.Sleep(time.Second)
	s.capture.Resume()

	if _, err := s.read(from); !errors.As(err, new(*client.ResumeTooOldError)) {
		t.Errorf("below the horizon: %v", err)
	}
	s.commit(1)
	s.expect("from the horizon", horizon, s.keys[2:])
	if log := s.capture.LogTail(); !strings.Contains(log, "garbage collection overtook") {
		t.Error("the subscription was never overtaken, so this test showed nothing")
	}
}

func TestANodeThatWasPausedDoesNotTakeTheStoresForSilent(t *testing.T) {
	s := startSite(t)
	from := s.now()
	s.commit(1)
	s.expect("at first", from, s.keys)
	s.capture.Pause()
	s.commit(1)
	time.Sleep(4 * time.Second) // Longer than a store may be silent.
	s.capture.Resume()
	s.expect("after the pause", from, s.keys)
	if log := s.capture.LogTail(); strings.Contains(log, "has sent nothing") {
		t.Fatalf("it subscribed to everything again:\n%s", log)
	}
}
