//go:build integration

package integration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/rawtxn"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

var errHalted = errors.New("the load has let the changes pass")

// A halting destination ends its sink at some checkpoint.
type halting struct {
	sink.Destination
	sink.Writer
	at client.Timestamp
}

func (h halting) Open(ctx context.Context, s sink.Session) (_ sink.Writer, p sink.Progress, err error) {
	h.Writer, p, err = h.Destination.Open(ctx, s)
	return h, p, err
}

func (h halting) Backfill(ctx context.Context, filled tables.Definitions, commit func() error) error {
	if b, ok := h.Writer.(sink.Backfiller); ok {
		return b.Backfill(ctx, filled, commit)
	}
	return nil
}

func (h halting) Commit(ctx context.Context, p sink.Progress) error {
	if err := h.Writer.Commit(ctx, p); err != nil || p.Checkpoint < h.at {
		return err
	} else if !p.Loading {
		return sink.Fatal(errors.New("the load has ended too soon"))
	}
	return sink.Fatal(errHalted)
}

func TestOtherSinksFinishAFirstLoadAfterARecoveryOfRanges(t *testing.T) {
	t.Parallel()
	destinations := map[string]system{}
	for _, kind := range []string{"opensearch", "parquet", "iceberg", "kafka"} {
		destinations["halted"+kind] = systems[kind](t)
	}
	l, _ := startLabForLongLoads(t)
	const rows = 500
	key := func(i int) string { return fmt.Sprintf("load/%08d", rows-i) }
	must(t, l.commit(t.Context(), numbered("load/", 0, rows, 16_000))) // A load that begins late lets changes pass after its first swath.
	from, lost := l.now(t), document(1, 60)
	l.scan(t, "load/", from) // A recovery may leave an unfinished transaction in part, so it must meet only the locks of the next.
	open := uint64(l.now(t))
	if refusal, err := rawtxn.Stock(l.db).Prewrite(t.Context(), &kvrpcpb.PrewriteRequest{
		Mutations:   []*kvrpcpb.Mutation{{Key: []byte(key(rows)), Value: []byte(lost)}, {Key: []byte(key(5)), Value: []byte(lost)}, {Key: []byte(key(0)), Value: []byte(lost)}},
		PrimaryLock: []byte(key(rows)), StartVersion: open, MinCommitTs: open + 1, LockTtl: 20_000,
	}); err != nil || refusal != nil {
		t.Fatal(refusal, err)
	}
	loss := l.loseCommits(t, func() {
		must(t, l.commit(t.Context(), map[string]string{key(1): lost, key(2): lost, key(3): "", key(4): ""}))
		changed := l.now(t)
		eventually(t, "the changes are old enough to pass", func() error { return atLeast(int(l.now(t).Sub(changed).Seconds()), 3) })
		var loads errgroup.Group
		for name, s := range destinations {
			d, cfg := halting{Destination: s.destination(t, name), at: changed}, sink.Config{Name: name, From: &from, Snapshot: true, Log: slog.New(slog.DiscardHandler)}
			loads.Go(func() error {
				if err := sink.Run(t.Context(), l.feed, d, cfg); !errors.Is(err, errHalted) {
					return err
				}
				return nil
			})
		}
		must(t, loads.Wait())
	})
	feed, err := client.New(client.Config{Addresses: l.CaptureAddrs(), AcceptLoss: []string{loss}})
	must(t, err)
	defer feed.Close()
	sync := func() {
		for name, s := range destinations {
			must(t, sink.Run(t.Context(), feed, s.destination(t, name), sink.Config{Name: name, Snapshot: true, Until: new(l.now(t)), Log: slog.New(slog.DiscardHandler)}))
		}
	}
	must(t, l.commit(t.Context(), map[string]string{key(2): document(2, 60), key(3): document(3, 60)}))
	sync()
	must(t, l.commit(t.Context(), map[string]string{key(4): document(4, 60)}))
	sync()
	want := l.scan(t, "load/", l.now(t))
	want[key(1)] = lost
	for name, s := range destinations {
		t.Run(name, func(t *testing.T) { sameRows(t, s.read(t, name).rows, want) })
	}
}

func TestParquetsResendOutdatesTheRowsOfLostCommits(t *testing.T) {
	t.Parallel()
	l, dir := startLab(t), t.TempDir()
	run := func(flags ...string) {
		l.rangefeed(t, append([]string{"sink", "parquet", "--table=kv", "--to", dir, "--capture", l.CaptureAddrs()[0], "--until", l.now(t).String()}, flags...)...).expectExit(t, 0, "")
	}
	must(t, l.commit(t.Context(), map[string]string{"bill": "1"}))
	l.scan(t, "bill", l.now(t))
	loss := l.loseCommits(t, func() {
		must(t, l.commit(t.Context(), map[string]string{"bill": "1000"}))
		run()
	})
	run("--accept-loss", loss, "--resend=kv")
	if latest := answer(t, dir, `SELECT value FROM 'tables/kv/**/*.parquet' QUALIFY ts = max(ts) OVER ()`); latest != "1" {
		t.Errorf("the latest rows have %q", latest)
	}
}
