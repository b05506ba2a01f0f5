//go:build integration

package integration

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// These tests are of the discards that the cluster keeps for a ledger, and of those that it does not have.

// spoil writes a version that fits only after widen, and its correction. It returns the end of the period between them.
func (t billingTrial) spoil() time.Time {
	t.write(1, invoiceOf("9999.505"))
	end := t.endPeriod()
	t.write(1, invoiceOf("100"))
	return end
}

// discardUnkept stands for a sink from before cluster version 4: its orders go under another origin, where no backup finds them.
func (t billingTrial) discardUnkept(orders ...string) {
	t.exec(t, t.named(`UPDATE @_progress SET progress = progress || '{"origin": "elsewhere"}'`))
	t.sync(0, "discarding", orders...)
	t.exec(t, t.named(`UPDATE @_progress SET progress = progress - 'origin'`))
}

// wordFlag vouches for all of this database's discards.
func (t billingTrial) wordFlag() string {
	return "--discards-repeated=" + t.answer(`SELECT progress->>'discarded' FROM @_progress`)
}

func (t billingTrial) lastDiscarded() string {
	return t.invoice(1) + "@" + t.answer(`SELECT max(ts) FROM @_discards`)
}

func TestRestoredDatabaseDoesNotBillADiscardedVersion(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "discarded")
	t.begin()
	backups := []billingTrial{t.dumpInto("oldest")}
	var ends []time.Time
	for i := range 2 {
		ends = append(ends, t.spoil())
		t.sync(0, "", "--dead-letter")
		backups = append(backups, t.dumpInto(fmt.Sprint("lettered", i)))
		t.sync(0, "discarding", "--discard", t.invoice(1))
	}
	t.widen()
	for i, restored := range backups {
		if i == 1 {
			must(t, t.lab.feed.DeleteConsumer(t.Context(), t.sink))
		}
		restored.start("--until", "0").expectExit(t, 0, "") // The orders outlast a start that does not reach them.
		restored.sync(0, "")
		for _, end := range ends {
			restored.expectAnswer("100", stateTotal, end)
		}
		restored.expectAnswer("2", `SELECT count(*) FROM @_discards`)
	}
}

func TestANewDatabaseUnderADeletedNameInheritsNoDiscard(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "anew")
	empty := t.dumpInto("anew")
	t.begin()
	from := t.lab.now(t)
	t.endPeriod()
	end := t.spoil()
	t.sync(0, "discarding", "--discard", t.invoice(1))
	must(t, t.lab.feed.DeleteConsumer(t.Context(), t.sink))
	t.widen()
	empty.sync(0, "", "--from", from.String(), "--snapshot")
	empty.expectAnswer("9999.505", stateTotal, end)
}

// The trigger holds the commit up until the sink has been killed.
func TestADiscardIsInTheClusterBeforeItIsCommitted(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "ordered")
	t.begin()
	end := t.spoil()
	t.exec(t, `CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RAISE ''too late''; END';
		CREATE TRIGGER gate BEFORE INSERT ON ordered_discards EXECUTE FUNCTION gate()`)
	t.answer(`SELECT pg_advisory_lock(7)::text`)
	s := t.start("--discard", t.invoice(1))
	t.waitsForALock("ordered_discards")
	s.kill()
	t.answer(`SELECT pg_advisory_unlock(7)::text`)
	t.exec(t, `DROP TRIGGER gate ON ordered_discards`)
	if !strings.Contains(s.output(), "discarding a refused change") {
		t.Errorf("the log lacks a discard that stands: %s", s.output())
	}
	t.widen()
	t.sync(0, "discarding")
	t.expectAnswer("100", stateTotal, end)
}

// A log may stay stopped for longer than the stores keep the history for an audit. This one has no consumer, and can still be deleted.
func TestPeriodsAreAuditedWhileACloseWaitsForABackupLog(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "waiting")
	t.begin()
	_, err := t.lab.feed.SaveSinkRecords(t.Context(), "stopped", nil)
	must(t, err)
	first := t.spoil()
	t.endPeriod()
	last := t.endPeriod()
	s := t.start("--discard", t.invoice(1))
	eventually(t, "the sink waits, and has audited the later periods", func() error {
		if !strings.Contains(s.output(), "the backup log stopped has yet to save") || t.answer(`SELECT count(*) FROM @_audits WHERE period_start >= $1`, last) == "0" {
			return errors.New(s.output())
		}
		return nil
	})
	t.expectAnswer("0", `SELECT count(*) FROM @_closed_periods WHERE period_end >= $1`, first)
	must(t, t.lab.feed.DeleteConsumer(t.Context(), "stopped"))
	s.kill()
	t.sync(0, "")
	t.expectAnswer("100", stateTotal, first)
	t.expectAnswer("100", stateTotal, last)
}

func TestADatabaseThatHasCountedWhatItsCopyDiscardedIsRefused(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "forked")
	t.begin()
	copied, backup := t.dumpInto("copied"), t.dumpInto("backup")
	end := t.spoil()
	t.widen()
	t.sync(0, "")
	t.declare("carrier: text", "amount: decimal(12,2)")
	copied.sync(1, "it was closed before, with other answers", "--discard", t.invoice(1))
	t.widen()
	t.sync(1, "has counted the version "+copied.lastDiscarded())
	t.sync(0, "", "--forget-discards")
	t.sync(0, "")
	t.expectAnswer("9999.505", stateTotal, end)
	copied.sync(1, "from before a discard")
	backup.sync(0, "", t.wordFlag())
	backup.expectAnswer("9999.505", stateTotal, end)
}

// The order stands for one whose version a restore of the cluster has lost.
func TestADiscardOfALostVersionStopsNothing(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "void")
	t.begin()
	id := t.answer(`SELECT progress->>'destination' FROM @_progress`)
	_, err := t.lab.feed.SinkOrders(t.Context(), client.SinkOrdersRequest{
		As: client.SinkReport{Name: t.sink, Destination: id, Started: t.lab.now(t)}, Origin: id, Owns: true,
		Add: []client.SinkDiscard{{Key: t.invoice(1), TS: t.lab.now(t)}},
	})
	must(t, err)
	t.write(1, invoiceOf("7"))
	t.endPeriod() // A slow start is dated back.
	t.sync(0, "will be repeated")
	t.expectAnswer("7", stateTotal, t.closeOne())
}

func TestADiscardPastTheClustersLimitIsRefusedUntilItMayForget(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "crowded")
	t.describe(`@_invoices: {prefix: "@/invoice/", columns: {amount: "decimal(12,2)"}}`)
	t.begin()
	spoilMany := func(batch string) []string {
		for _, amount := range []string{"0.005", "0"} {
			writes := map[string]string{}
			for i := range 150 {
				writes[t.invoice(i)+batch+strings.Repeat("x", 1000)] = invoiceOf(amount)
			}
			must(t, t.lab.commit(t.Context(), writes))
		}
		return []string{"--discard-until", t.lab.now(t).String()}
	}
	t.sync(0, "discarding", spoilMany("a")...)
	older := t.dumpInto("older")
	orders := spoilMany("b")
	t.sync(1, "no room for more", orders...)
	t.expectAnswer("150", `SELECT count(*) FROM @_discards`)
	t.sync(0, "take a new backup", append(orders, "--forget-discards")...)
	newer := t.dumpInto("newer")
	t.sync(0, "discarding", spoilMany("c")...)
	older.sync(1, "from before a discard")
	newer.sync(0, "discarding")
	newer.expectAnswer("450", `SELECT count(*) FROM @_discards`)
}

func TestTheClusterTakesEarlierDiscardsOverFromTheDatabase(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "earlier")
	t.begin()
	restored := t.dumpInto("restored")
	end := t.spoil()
	t.discardUnkept("--discard", t.invoice(1))
	t.widen()
	restored.sync(1, "from before a discard")
	t.sync(0, "")
	restored.sync(0, "discarding")
	restored.expectAnswer("100", stateTotal, end)
}

func TestTheUserRepeatsExactlyTheDiscardsThatNobodyElseHas(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "unkept")
	t.begin()
	restored, older, backedUp := t.dumpInto("restored"), t.dumpInto("older"), t.lab.now(t)
	end := t.spoil()
	t.write(1, invoiceOf("1"))
	t.discardUnkept("--discard", t.invoice(1))
	t.widen()
	// That release reported a count and a digest too.
	digest, by := sha256.Sum256([]byte(t.lastDiscarded())), t.lab.now(t)
	must(t, t.lab.feed.ReportSink(t.Context(), client.SinkReport{
		Name: t.sink, State: client.SinkStarting, Destination: t.answer(`SELECT progress->>'destination' FROM @_progress`),
		Discarded: &by, GivenUp: new(uint64(1)), Discards: &client.SinkDiscards{By: by, Digest: digest[:]},
	}))
	right, word := "--discard="+t.lastDiscarded(), "--discards-repeated="+by.String()
	other := "--discard=" + t.invoice(1) + "@" + t.answer(`SELECT ts FROM @_invoices_changes WHERE amount = 100`)
	restored.sync(1, "--discards-repeated", "--discard", t.invoice(1))
	restored.sync(1, "--discards-repeated", right, "--discards-repeated", backedUp.String())
	heldForBackup := func() bool {
		holds, err := t.lab.feed.Consumers(t.Context())
		must(t, err)
		return slices.ContainsFunc(holds, func(c client.Consumer) bool { return strings.HasPrefix(c.Name, t.sink+".") && c.TS <= backedUp })
	}
	if !heldForBackup() {
		t.Error("nothing keeps the backup's history while its discards are being looked up")
	}
	for range 2 {
		restored.sync(1, "the orders repeat 1 too few", word)
		restored.sync(1, "the orders name other versions", other, word)
		must(t, t.lab.feed.DeleteConsumer(t.Context(), t.sink))
		restored.sync(1, "from before a discard that its sink had stored")
	}
	restored.start(right, word, "--until", "0").expectExit(t, 0, "")
	restored.sync(0, "discarding") // The cluster has the order now.
	restored.expectAnswer("100", stateTotal, end)
	restored.sync(0, "")
	if heldForBackup() {
		t.Error("the backup's history is still held, though its sink has passed it")
	}
	older.sync(0, "discarding")
	older.expectAnswer("100", stateTotal, end)
}

func TestNoVersionIsDiscardedUntilTheUpgradeIsFinalized(test *testing.T) {
	test.Parallel()
	previous := clustertest.PreviousBinary(test)
	l := startLabOf(test, cluster.Config{Captures: 1, Customize: func(n *cluster.Node) { n.Binary = previous }})
	t := newLedger(test, l, startPostgres(test), "unfinalized")
	t.begin()
	restored := t.dumpInto("restored")
	end := t.spoil()
	t.sync(1, "upgrade finalize", "--discard", t.invoice(1))
	t.sync(0, "", "--dead-letter")
	t.expectAnswer("0", `SELECT count(*) FROM @_discards`)
	l.restart(t, func(n *cluster.Node) error { n.Binary = clustertest.Binary(t); return nil })
	eventually(t, "the upgrade is finalized, and the version discarded", func() error {
		finalize := l.rangefeed(t, "upgrade", "finalize", "--control", l.ControlAddrs()[0])
		if <-finalize.exited; !t.trySync("--discard", t.invoice(1)) {
			return errors.New(finalize.output())
		}
		return nil
	})
	t.widen()
	restored.sync(0, "discarding")
	restored.expectAnswer("100", stateTotal, end)
}

// The report stands for an earlier release's discard in a database that has since been set back.
func TestARepeatedDiscardStaysOnTheCommandLineUntilTheUpgradeIsFinalized(test *testing.T) {
	test.Parallel()
	previous := clustertest.PreviousBinary(test)
	l := startLabOf(test, cluster.Config{Captures: 1, Customize: func(n *cluster.Node) { n.Binary = previous }})
	t := newLedger(test, l, startPostgres(test), "repeating")
	t.begin()
	restored := t.dumpInto("restored")
	end := t.spoil()
	t.widen()
	t.sync(0, "")
	by := l.now(t)
	must(t, l.feed.ReportSink(t.Context(), client.SinkReport{
		Name: t.sink, State: client.SinkStarting, Destination: t.answer(`SELECT progress->>'destination' FROM @_progress`), Discarded: &by,
	}))
	order := "--discard=" + t.invoice(1) + "@" + t.answer(`SELECT ts FROM @_invoices_changes WHERE amount = 9999.505`)
	restored.sync(1, "--discards-repeated")
	restored.start(order, "--discards-repeated", by.String(), "--until", "0").expectExit(t, 0, "")
	restored.sync(1, "has yet to pass")
	restored.sync(0, "discarding", order)
	restored.sync(0, "")
	restored.expectAnswer("100", stateTotal, end)
}

func TestOnlyThoseWhoMayReadADiscardedKeySeeItsOrder(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Captures: 1, TLS: true})
	as := func(name string, prefixes ...string) *client.Client {
		own, err := l.Issue(certs.Identity{Role: certs.Consumer, Name: name, Prefixes: prefixes})
		must(t, err)
		feed, err := client.New(client.Config{Addresses: l.CaptureAddrs(), Certs: own})
		must(t, err)
		t.Cleanup(func() { _ = feed.Close() })
		return feed
	}
	read := client.SinkOrdersRequest{As: client.SinkReport{Name: "billing"}, Origin: "first"}
	write := read
	write.Owns, write.Add = true, []client.SinkDiscard{{Key: "invoice/1", TS: 1}, {Key: "salary/1", TS: 1}}
	_, err := l.feed.SinkOrders(t.Context(), write)
	must(t, err)
	billing, other := as("billing", "invoice/"), as("search", "invoice/", "salary/")
	if seen, err := billing.SinkOrders(t.Context(), read); err != nil || len(seen.Discards) != 1 || seen.Discards[0].Key != "invoice/1" {
		t.Errorf("a certificate for the invoices sees %v (%v)", seen.Discards, err)
	}
	_, reading := other.SinkOrders(t.Context(), read)
	_, writing := other.SinkOrders(t.Context(), write)
	_, saving := billing.SaveSinkRecords(t.Context(), "billing", nil)
	for _, err := range []error{reading, writing, saving} {
		if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.Code != "forbidden" {
			t.Errorf("a call beyond a certificate's rights got %v", err)
		}
	}
}
