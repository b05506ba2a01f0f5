package backup

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// lastDiscard finds what a refusal asks for as --discards-repeated.
var lastDiscard = regexp.MustCompile(`had stored by (\d+)`)

// A fact is made in a cluster. The function that it returns checks it in that cluster's successor.
type fact func(s *site) (check func(next *site, lossless bool))

// factsByRecord has a row for each of control's records. Those without a fact describe only the cluster's own nodes.
var factsByRecord = map[string][]fact{
	"sinks": {aDiscard, aLogsLength}, "sink-records": {anOrder, aReceipt, aPause, aReload}, "horizon": {anAcknowledgement, aGroup}, "the stores' markers": {anID}, "imports": {anImport},
	"range-ids": nil, "roster": nil, "counters": nil, "placed": nil, "stranded": nil, "permits": nil, "restore": nil, "placement-orders": nil,
}

func TestEachRecordOfControlHasItsFacts(t *testing.T) {
	source, err := os.ReadFile("../../internal/control/control.go")
	must(t, err)
	records := regexp.MustCompile(`NewRecord\[.*\]\(q, "(.*)"\)`).FindAllSubmatch(source, -1)
	if len(records) == 0 {
		t.Fatal("found none of control's records")
	}
	for _, record := range records {
		if _, listed := factsByRecord[string(record[1])]; !listed {
			t.Errorf("factsByRecord does not say what a new cluster must know of the record %q", record[1])
		}
	}
}

// ask puts a sink's question, and wants a refusal with that code or, if it is empty, none.
func (s *site) ask(question client.SinkReport, code string) {
	s.t.Helper()
	question.State, question.Destination = client.SinkStarting, question.Name
	err := s.feed.ReportSink(s.t.Context(), question)
	if refused, is := errors.AsType[*client.RefusedError](err); is && refused.Code != code || !is && (err != nil || code != "") {
		s.t.Errorf("the question of sink %q got %v, want the code %q", question.Name, err, code)
	}
}

func (s *site) report(r client.SinkReport) {
	r.State, r.Destination, r.Process = client.SinkFinished, r.Name, "first"
	must(s.t, s.feed.ReportSink(s.t.Context(), r))
}

// wantPassedOn sends a demoted cluster a report that its successor would not know of.
func (s *site) wantPassedOn(r client.SinkReport) {
	feed, err := client.New(client.Config{Addresses: s.CaptureAddrs(), GiveUpAfter: time.Nanosecond})
	must(s.t, err)
	defer feed.Close()
	r.State, r.Destination, r.Process = client.SinkRunning, r.Name, "late"
	await(s.t, "the refusal of a late report", func() bool {
		err := feed.ReportSink(s.t.Context(), r)
		if err == nil {
			s.t.Fatalf("the demoted cluster has taken a report of sink %q", r.Name)
		}
		return strings.Contains(err.Error(), "has passed on its record")
	})
}

func aDiscard(s *site) func(*site, bool) {
	owned, discarded := s.now(), s.now()
	s.report(client.SinkReport{Name: "billing", Discarded: &discarded})
	return func(next *site, lossless bool) {
		next.ask(client.SinkReport{Name: "billing", Owned: &owned, Discarded: new(client.Timestamp)}, client.SinkDiscardsLost)
		if !lossless {
			next.ask(client.SinkReport{Name: "billing", Owned: &owned, Discarded: &discarded}, client.SinkDiscardsLost)
			discarded = next.now()
		} else {
			s.wantPassedOn(client.SinkReport{Name: "billing", Discarded: new(s.now())})
		}
		next.ask(client.SinkReport{Name: "billing", Owned: &owned, Discarded: &discarded}, "")
	}
}

func anOrder(s *site) func(*site, bool) {
	ledger := client.SinkOrdersRequest{As: client.SinkReport{Name: "ledger"}, Origin: "first"}
	order := ledger
	order.Owns, order.Add = true, []client.SinkDiscard{{Key: "invoice/1", TS: s.now()}}
	_, err := s.feed.SinkOrders(s.t.Context(), order)
	must(s.t, err)
	return func(next *site, lossless bool) {
		if kept, err := next.feed.SinkOrders(s.t.Context(), ledger); err != nil || len(kept.Discards) != 1 || kept.Discards[0].TS != order.Add[0].TS {
			s.t.Errorf("the new cluster has the orders %v (%v), want %v", kept, err, order.Add)
		}
		if lossless {
			feed, err := client.New(client.Config{Addresses: s.CaptureAddrs(), GiveUpAfter: time.Nanosecond})
			must(s.t, err)
			defer feed.Close()
			order.Add = []client.SinkDiscard{{Key: "invoice/2", TS: s.now()}}
			await(s.t, "the refusal of a late order", func() bool {
				_, err := feed.SinkOrders(s.t.Context(), order)
				if err == nil {
					s.t.Fatal("the demoted cluster has taken an order")
				}
				return strings.Contains(err.Error(), "has passed on its record")
			})
		}
	}
}

func aReceipt(s *site) func(*site, bool) {
	as, receipt := client.SinkReport{Name: "receipts", Destination: "receipts"}, client.SinkReceipt{Until: s.now(), Typed: 7}
	s.report(as)
	_, err := s.feed.SinkReceipts(s.t.Context(), as, 0, []client.SinkReceipt{receipt})
	must(s.t, err)
	return func(next *site, _ bool) {
		if kept, err := next.feed.SinkReceipts(s.t.Context(), as, 0, nil); err != nil || len(kept.Recent) != 1 || kept.Recent[0].Typed != receipt.Typed {
			s.t.Errorf("the new cluster has the receipts %v (%v), want %v", kept, err, receipt)
		}
	}
}

func aPause(s *site) func(*site, bool) {
	as := client.SinkReport{Name: "paused"}
	s.report(as)
	_, err := s.feed.PauseSink(s.t.Context(), as.Name)
	must(s.t, err)
	return func(next *site, _ bool) {
		if wanted, err := next.feed.AttendSink(s.t.Context(), as, nil); err != nil || !wanted.Paused {
			s.t.Errorf("the new cluster does not keep the sink paused (%v)", err)
		}
		if kept, err := next.feed.ResumeSink(s.t.Context(), as.Name); err != nil || len(kept.Sinks) > 0 && kept.Sinks[0].Paused != 0 {
			s.t.Errorf("the new cluster does not resume the sink: %v, %v", kept, err)
		}
	}
}

func aReload(s *site) func(*site, bool) {
	as, at := client.SinkReport{Name: "reloaded", Destination: "reloaded"}, s.now()
	s.report(as)
	given, err := s.feed.ReloadSink(s.t.Context(), as.Name, client.SinkReload{Table: "invoices", Rules: new("omit value.phone")})
	must(s.t, err)
	order := given.Sinks[0].Reloads[0]
	order.At = at
	_, err = s.feed.SinkReloads(s.t.Context(), as, []client.SinkReload{order})
	must(s.t, err)
	return func(next *site, _ bool) {
		if kept, err := next.feed.SinkReloads(s.t.Context(), as, nil); err != nil || len(kept) != 1 || kept[0].Ordered != order.Ordered || kept[0].At != at {
			s.t.Errorf("the new cluster has the orders %v (%v), want %v", kept, err, order)
		}
	}
}

func aLogsLength(s *site) func(*site, bool) {
	owned := s.now()
	s.report(client.SinkReport{Name: "hook", Length: new(uint64(9))})
	return func(next *site, lossless bool) {
		next.ask(client.SinkReport{Name: "hook", Owned: &owned, Length: new(uint64(8))}, client.SinkRecordsLost)
		next.ask(client.SinkReport{Name: "hook", Length: new(uint64(8))}, client.SinkRecordsLost)
		next.ask(client.SinkReport{Name: "hook", Length: new(uint64(9))}, "")
		if lossless {
			s.wantPassedOn(client.SinkReport{Name: "hook", Length: new(uint64(10))})
		}
		if !lossless {
			owned = next.now()
		}
		next.ask(client.SinkReport{Name: "hook", Owned: &owned, Length: new(uint64(9))}, "")
	}
}

func anAcknowledgement(s *site) func(*site, bool) {
	acknowledged := s.now()
	must(s.t, s.feed.Ack(s.t.Context(), "reader", acknowledged))
	return func(next *site, lossless bool) {
		if c, err := next.feed.Consumer(s.t.Context(), "reader"); err != nil || c.TS > acknowledged || lossless && c.TS != acknowledged {
			s.t.Errorf("the reader had acknowledged %s, and is at %s (%v)", acknowledged, c.TS, err)
		}
		if lossless {
			if _, err := s.feed.Read(s.t.Context(), client.Options{Consumer: "reader", Snapshot: true}); err == nil || !strings.Contains(err.Error(), "on to its standby") {
				s.t.Errorf("a snapshot that the new cluster would not know of got %v", err)
			}
		}
	}
}

// payOnce returns the timestamp of the request's earlier commit, or commits it and returns zero.
func (s *site) payOnce(id string) (earlier kv.Timestamp) {
	ctx := s.t.Context()
	db, err := kv.Connect(ctx, kv.Config{Control: s.ControlAddrs()})
	must(s.t, err)
	defer db.Close()
	await(s.t, "the payment", func() bool {
		txn, err := db.Begin(ctx)
		if err == nil {
			earlier, err = txn.Once(ctx, []byte(id))
		}
		if err != nil || earlier != 0 {
			return err == nil
		}
		must(s.t, txn.Set([]byte("paid/"+id), []byte("100")))
		_, err = txn.Commit(ctx)
		return err == nil
	})
	return earlier
}

func anID(s *site) func(*site, bool) {
	s.payOnce("request")
	committed := s.payOnce("request")
	early := s.payOnce("before the backup")
	return func(next *site, _ bool) {
		for id, want := range map[string]kv.Timestamp{"request": committed, "before the backup": early} {
			if got := next.payOnce(id); got != want || got == 0 {
				s.t.Errorf("%q had committed at %d, and its repeat is told %d", id, want, got)
			}
		}
		if next.payOnce("another") != 0 {
			s.t.Error("a new id is taken for a repeat")
		}
	}
}

// importFile imports a file whose only row has that id.
func (s *site) importFile(id string, flags ...string) *command {
	file := filepath.Join(s.t.TempDir(), "loads.csv")
	must(s.t, os.WriteFile(file, []byte("id\n"+id+"\n"), 0o600))
	return s.begin(append([]string{"import", file, "--key", "id", "--prefix", "load/"}, flags...)...)
}

func (s *site) importAndDelete(id string) {
	s.importFile(id).succeeds()
	s.begin("kv", "delete", "load/"+id).succeeds()
}

func anImport(s *site) func(*site, bool) {
	s.importAndDelete("late")
	return func(next *site, lossless bool) {
		now := next.now().String()
		await(s.t, "the collection", func() bool { return next.begin("gc", "--force", "--horizon", now).Wait() == nil })
		await(s.t, "a refusal that only the record explains", func() bool {
			again := next.importFile("early")
			if again.Wait() == nil {
				s.t.Fatal("a deleted row is back")
			}
			return strings.Contains(again.stderr(), `covered the key "load/early"`)
		})
		if next.importFile("late").Wait() == nil {
			s.t.Error("a row that was imported after the backup, and deleted, is back")
		}
		// After a switchover the record is whole. The backup has still forgotten what the application deleted just before it.
		next.importFile("new").fails(1, map[bool]string{true: "no history from before its backup", false: "cannot tell whether this file was imported before"}[lossless])
		next.importFile("new", "--existing", "keep").succeeds()
	}
}

func TestANewClusterHasEachFactOrKnowsThatItIsMissing(t *testing.T) {
	t.Parallel()
	for _, procedure := range []string{"switchover", "forced promotion", "restore"} {
		t.Run(procedure, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, cluster.Config{}, t.TempDir())
			p.primary.payOnce("before the backup")
			p.primary.importAndDelete("early")
			must(t, p.primary.feed.Ack(t.Context(), "reader", p.primary.now()), p.primary.feed.Ack(t.Context(), "early", p.primary.now()))
			p.documented("backup").succeeds()
			log := p.documented("sink backup")
			must(t, p.primary.feed.Ack(t.Context(), "early", p.primary.now()))
			var checks []func(*site, bool)
			for record, facts := range factsByRecord {
				for _, f := range facts {
					if record == "imports" { // That check collects the history which the others need.
						checks = append(checks, f(p.primary))
					} else {
						checks = slices.Insert(checks, 0, f(p.primary))
					}
				}
			}
			if procedure != "restore" {
				p.documented("standby")
				p.standby.awaitReached(p.primary.now())
			}
			awaitLoggedIDs(t, p.dir, p.primary.now())
			switch procedure {
			case "switchover":
				p.documented("demote --to").succeeds()
				p.standby.begin("promote").succeeds()
			case "forced promotion":
				log.kill()
				p.standby.begin("promote", "--force").succeeds()
			default:
				log.kill()
				p.standby.begin("restore", "--from", p.dir).succeeds()
			}
			for _, check := range checks {
				check(p.standby, procedure == "switchover")
			}
		})
	}
}

func TestAPromotionThatIsOnRecordAdvisesNoUndoingOfTheDemotion(t *testing.T) {
	t.Parallel()
	p, ctx := startPair(t, cluster.Config{}, t.TempDir()), t.Context()
	p.primary.payOnce("request")
	p.documented("sink backup")
	p.documented("backup").succeeds()
	p.documented("standby").awaitLine("following the log")
	p.documented("demote --to").succeeds()
	location, err := archive.Open(p.dir, "")
	must(t, err)
	h, err := location.Handover(ctx)
	must(t, err)
	must(t, os.Remove(filepath.Join(p.dir, h.Demotion.Carried.Ids.Files[0].File.Path)))
	p.standby.begin("promote").fails(1, "run `rangefeed demote --undo`, and demote again")

	// This is what a promotion leaves that is killed before it has told the standby.
	standby := p.standby.awaitStatus("its id", func(*client.ClusterStatus) bool { return true }).ClusterID
	must(t, location.Promote(ctx, standby, h.Demotion, 0, nil))
	again := p.standby.begin("promote")
	if again.fails(1, "--force"); strings.Contains(again.stderr(), "--undo") {
		t.Errorf("the demotion can no longer be undone, and the promotion says:\n%s", again.stderr())
	}
	p.standby.begin("promote", "--force").succeeds()
	if p.standby.payOnce("request") == 0 {
		t.Error("a request was applied twice")
	}
}

func TestADemotionOfAnEarlierReleaseIsCompletedAfterARefusedPromotion(t *testing.T) {
	t.Parallel()
	p, ctx := startPair(t, cluster.Config{}, t.TempDir()), t.Context()
	p.primary.payOnce("before the backup")
	p.documented("backup").succeeds()
	p.documented("sink backup")
	check := anID(p.primary)
	p.documented("standby").awaitLine("following the log")
	p.documented("demote --force").succeeds()

	// This is what the commands of that release leave in the location.
	always := func(*client.ClusterStatus) bool { return true }
	demoted, standby := p.primary.awaitStatus("its end", func(s *client.ClusterStatus) bool { return s.DemotedAt != 0 }), p.standby.awaitStatus("its id", always).ClusterID
	p.standby.awaitReached(demoted.DemotedAt)
	location, err := archive.Open(p.dir, "")
	must(t, err)
	demotion := &pb.ArchiveOrigin{Cluster: demoted.ClusterID, Ts: uint64(demoted.DemotedAt)}
	must(t, location.CompleteDemotion(ctx, demotion), location.Promote(ctx, standby, demotion, 0, nil))

	p.standby.begin("promote").fails(1, "`rangefeed demote` on it again")
	p.documented("demote --to").succeeds()
	p.standby.begin("promote").succeeds()
	if losses := p.standby.lossesOfPromotion(); len(losses) > 0 {
		t.Errorf("the losses are %v", losses)
	}
	check(p.standby, true)
}

func TestANewIDIsTakenAfterARecoveryAndARestore(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A restored or promoted cluster refuses even new ids near a `recover ranges`", "may have been applied before") {
		return
	}
	s, dir := start(t, cluster.Config{}), t.TempDir()
	s.payOnce("lost")
	for _, n := range s.Stores {
		n.Kill()
		must(t, os.RemoveAll(n.Dir))
	}
	must(t, s.Start())
	await(t, "the recovery", func() bool { return s.begin("recover", "ranges", "--lost", "1,2,3", "--confirm").Wait() == nil })
	s.begin("backup", "--to", dir).succeeds()
	s.Stop()
	r := start(t, cluster.Config{})
	r.begin("restore", "--from", dir).succeeds()
	r.book("new", "load/1", "booked", 200)
}
