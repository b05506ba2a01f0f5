//go:build integration

package integration

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The ledger never saw the lost invoice, so its position is good and the restored stores' audit agrees with it.
func TestALedgerClosesNoPeriodAcrossARestoreUntilItAcceptsTheLoss(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "lossy")
	l, backup := t.lab, t.TempDir()
	put := func(key string) {
		l.rangefeed(t, "kv", "put", "lossy/invoice"+key, `{"carrier":"a","amount":1}`, "--control", l.ControlAddrs()[0]).expectExit(t, 0, "")
	}
	count := func(query string, args ...any) (n int) {
		must(t, t.conn.QueryRow(t.Context(), query, args...).Scan(&n))
		return n
	}
	put("/1")
	t.sync(0, "")
	l.restart(t, func(n *cluster.Node) error { return os.CopyFS(filepath.Join(backup, n.Name), os.DirFS(n.Dir)) })
	put("/2")
	l.Stop()
	for _, n := range l.Nodes() {
		must(t, errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(filepath.Join(backup, n.Name)))))
	}
	admin, err := client.NewAdmin(client.AdminConfig{Control: l.ControlAddrs()})
	must(t, err, l.Start())
	defer admin.Close()
	var restored client.Restore
	eventually(t, "the copies serve", func() (err error) {
		restored, err = admin.RestoreCopied(t.Context())
		return err
	})
	l.feed, err = client.New(client.Config{Addresses: l.CaptureAddrs()}) // The first serves only the original.
	must(t, err, l.WaitReady(t.Context()))
	defer l.feed.Close()
	put("/3")

	const closedInLoss = `SELECT count(*) FROM lossy_closed_periods WHERE until_ts > $1`
	loss, until := restored.Losses[0], l.now(t).Add(2*time.Second).String()
	before, closedBefore := count(closedInLoss, int64(loss.From)), count(`SELECT coalesce(max(until_ts), 0) FROM lossy_closed_periods`)
	t.start("--until", until).expectExit(t, 5, "--accept-loss "+loss.ID)
	if after := count(closedInLoss, int64(loss.From)); after != before {
		t.Fatalf("%d periods closed before the loss was accepted", after-before)
	}
	t.exec(t, `DROP TABLE lossy_period_losses`) // The tables of an earlier release lack it.
	t.start("--until", until, "--accept-loss", loss.ID).expectExit(t, 1, "had stored by "+loss.Until.String())
	t.start("--until", until, "--accept-loss", loss.ID+",bills-"+loss.Until.String(), "--discards-repeated", loss.Until.String()).expectExit(t, 0, "")
	if closed, rows := count(closedInLoss, int64(loss.Until)), count(`SELECT count(*) FROM `+t.invoices); closed == 0 || rows != 2 {
		t.Fatalf("%d periods have closed after the loss, and the table has %d rows", closed, rows)
	}
	const wronglyMarked = `SELECT count(*) FROM lossy_closed_periods c WHERE until_ts > $4 AND
		(until_ts > $1 AND from_ts < $2) <> EXISTS (SELECT FROM lossy_period_losses l WHERE l.period_end = c.period_end AND loss = $3)`
	if wrong := count(wronglyMarked, int64(loss.From), int64(loss.Until), loss.ID, closedBefore); wrong > 0 {
		t.Fatalf("%d periods overlap the loss and are not marked, or the reverse", wrong)
	}
	t.sync(0, "")
}

// The ledger has applied an invoice that the stores lose before its period is closed, so it has more than any audit counts.
func TestALedgerGoesOnClosingPeriodsAfterARecoveryOfRanges(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "salvaged")
	l := t.lab
	rangefeed := func(args ...string) {
		l.rangefeed(t, append(args, "--control", l.ControlAddrs()[0])...).expectExit(t, 0, "")
	}
	rangefeed("kv", "put", "salvaged/invoice/1", `{"carrier":"a","amount":1}`)
	synced := t.sync(0, "")
	t.endPeriod() // That of the load is never closed.
	txn, err := l.db.Begin()
	must(t, err)
	must(t, txn.Set([]byte("salvaged/invoice/2"), []byte(`{"carrier":"a","amount":2}`)), txn.Commit(t.Context()))
	written := client.Timestamp(transaction.TxnProbe{KVTxn: txn}.GetCommitTS())
	t.start("--until", written.String()).expectExit(t, 0, "")
	t.exec(t, "DELETE FROM salvaged_state_sums WHERE ts = "+written.String()) // A sink that was killed would not have audited this part of the period.
	l.loseAllStores(t)
	rangefeed("kv", "put", "salvaged/invoice/2", `{"carrier":"a","amount":3}`)
	_, err = l.feed.Audit(t.Context(), 0, written, client.Keys{})
	lost, refused := errors.AsType[*client.DataLostError](err)
	if !refused {
		t.Fatalf("an audit got %v", err)
	}

	until := l.now(t).Add(2 * time.Second).String()
	t.start("--until", until).expectExit(t, 5, "--accept-loss "+lost.Losses[0].ID)
	t.start("--until", until, "--accept-loss", lost.Losses[0].ID).expectExit(t, 0, "the stores have lost some")
	var billed, marked int
	must(t, t.conn.QueryRow(t.Context(), `SELECT sum(count), count(*) FILTER (WHERE count > 0 AND loss IS NOT NULL)
		FROM salvaged_closed_periods LEFT JOIN salvaged_period_losses USING (period_end) WHERE salvaged_closed_periods.until_ts > $1`, int64(synced)).Scan(&billed, &marked))
	if billed != 2 || marked == 0 {
		t.Errorf("the closed periods have %d changes, and %d of the periods with a change are marked", billed, marked)
	}
	t.sync(0, "")
}

func TestAFirstLoadGoesOnAfterARecoveryOfRanges(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "halted")
	l := t.lab
	rangefeed := func(args ...string) {
		l.rangefeed(t, append(args, "--control", l.ControlAddrs()[0])...).expectExit(t, 0, "")
	}
	for i := range 3 {
		rangefeed("kv", "put", t.invoice(i), `{"carrier":"a","amount":1}`)
	}
	t.sync(0, "")
	loss := l.loseCommits(test, func() {
		rangefeed("kv", "put", t.invoice(1), `{"carrier":"a","amount":2}`)
		rangefeed("kv", "delete", t.invoice(2))
		t.sync(0, "")
		t.reopenLoad()
	})
	rangefeed("kv", "get", t.invoice(2)) // Its deletion is lost.
	end := t.endPeriod()
	t.start("--until", l.now(t).String(), "--accept-loss", loss).expectExit(t, 0, "")
	t.expectAnswer("2 rows, 3.00 in all, 2 changes", `SELECT format('%s rows, %s in all, %s changes', count(*), sum(amount), (SELECT count(*) FROM @_invoices_changes)) FROM @_invoices`)
	if t.lastClosed().Before(end) {
		t.Error("no period has closed since the recovery")
	}
}

// loseCommits has a recovery of ranges take what during commits, and returns the id of that loss.
func (l *lab) loseCommits(t *testing.T, during func()) string {
	rangefeed := func(args ...string) {
		l.rangefeed(t, append(args, "--control", l.ControlAddrs()[0])...).expectExit(t, 0, "")
	}
	status, err := l.admin(t).Status(t.Context())
	must(t, err)
	id := func(n *cluster.Node) string {
		return fmt.Sprint(status.Stores[slices.IndexFunc(status.Stores, func(s client.StoreStatus) bool { return s.Address == n.Addr() })].ID)
	}
	rangefeed("range", "transfer", "a", "--to", id(l.Stores[0])) // A leader has every commit.
	l.Stores[0].Stop()
	during()
	for _, n := range l.Stores[1:] {
		n.Kill()
		must(t, os.RemoveAll(n.Dir))
	}
	must(t, l.Start())
	for _, n := range l.Stores[1:] {
		must(t, n.WaitHealthy(t.Context()))
	}
	eventually(t, "control to hear the surviving store", func() error {
		status, err := l.admin(t).Status(t.Context())
		for _, store := range status.Stores {
			if store.Address == l.Stores[0].Addr() && !store.Up {
				return errors.New("it is " + store.State)
			}
		}
		return err
	})
	rangefeed("recover", "ranges", "--lost", id(l.Stores[1])+","+id(l.Stores[2]), "--confirm")
	_, err = l.feed.Audit(t.Context(), 0, l.now(t), client.Keys{})
	lost, refused := errors.AsType[*client.DataLostError](err)
	if !refused {
		t.Fatalf("an audit got %v", err)
	}
	return lost.Losses[0].ID
}

func TestAFirstLoadThatAMisfitHasStoppedGoesOnAfterALossOfAllStores(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "emptied")
	l := t.lab
	must(t, l.commit(t.Context(), map[string]string{t.invoice(1): `{"carrier":"a","amount":"unfit"}`}))
	t.sync(1, t.invoice(1))

	// Only a long load lets changes pass, so the test moves the feed's first place on as the end of a turn does.
	var place sink.LoadPlace
	must(t, t.conn.QueryRow(t.Context(), `SELECT (progress->>'checkpoint')::bigint FROM emptied_progress`).Scan(&place.TS))
	place.From = place.TS
	r, err := l.feed.Read(t.Context(), client.Options{From: &place.From, Rolling: true, Keys: client.Keys{Prefixes: [][]byte{[]byte("emptied/invoice/")}}})
	must(t, err)
	defer r.Close()
	for place.Resume == "" {
		b, err := r.Next(t.Context())
		if must(t, err); b.Progress != nil {
			resume := pb.ParseResume(b.Progress.Resume)
			resume.Until, resume.Next = uint64(l.now(t)), nil
			place.Resume, place.History = resume.Text(), b.History
		}
	}
	_, err = t.conn.Exec(t.Context(), `UPDATE emptied_progress SET progress = jsonb_set(progress::jsonb, '{load_place}', $1)`, place)
	must(t, err)

	l.loseAllStores(t)
	_, err = l.feed.Audit(t.Context(), 0, l.now(t), client.Keys{})
	lost, refused := errors.AsType[*client.DataLostError](err)
	if !refused {
		t.Fatalf("an audit got %v", err)
	}
	l.rangefeed(t, "kv", "put", t.invoice(2), `{"carrier":"a","amount":3}`, "--control", l.ControlAddrs()[0]).expectExit(t, 0, "")
	end := t.endPeriod()
	t.start("--until", l.now(t).String(), "--accept-loss", lost.Losses[0].ID).expectExit(t, 0, "")
	t.expectAnswer("1 rows, 3.00 in all", `SELECT format('%s rows, %s in all', count(*), sum(amount)) FROM @_invoices`)
	if t.lastClosed().Before(end) {
		t.Error("no period has closed since the recovery")
	}
}

// loseAllStores empties every store, and recovers the ranges.
func (l *lab) loseAllStores(t testing.TB) {
	for _, n := range l.Stores {
		n.Kill()
		must(t, os.RemoveAll(n.Dir))
	}
	must(t, l.Start())
	for _, n := range l.Stores {
		must(t, n.WaitHealthy(t.Context()))
	}
	l.rangefeed(t, "recover", "ranges", "--lost", "1,2,3", "--confirm", "--control", l.ControlAddrs()[0]).expectExit(t, 0, "")
}

// reopenLoad puts the first load back under way, as if it had swept nothing and its rows had all come with changes. Only a long load lets changes pass.
func (t billingTrial) reopenLoad() {
	var place sink.LoadPlace
	must(t, t.conn.QueryRow(t.Context(), t.named(`SELECT (progress->>'start')::bigint, checkpoint, progress->>'history' FROM @_progress`)).Scan(&place.TS, &place.From, &place.History))
	prefix, end := []byte(t.named("@/invoice/")), []byte(t.named("@/invoice0"))
	r, err := t.lab.feed.Read(t.Context(), client.Options{From: &place.TS, Rolling: true, Keys: client.Keys{Prefixes: [][]byte{prefix}}})
	must(t, err)
	defer r.Close()
	for place.Resume == "" {
		b, err := r.Next(t.Context())
		if must(t, err); b.Progress != nil {
			resume := pb.ParseResume(b.Progress.Resume)
			resume.Since, resume.Until, resume.Next, resume.Left = uint64(place.From), uint64(place.From), nil, [][]byte{prefix, end}
			place.Resume = resume.Text()
		}
	}
	_, err = t.conn.Exec(t.Context(), t.named(`UPDATE @_progress SET checkpoint = NULL, progress = progress || jsonb_build_object('loading', true, 'load_place', $1::jsonb,
		'loads', jsonb_build_array(jsonb_build_object('tables', ARRAY(SELECT jsonb_object_keys(progress->'since')))))`), place)
	must(t, err)
}
