//go:build integration

package integration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestOurWritersAreToldTheTruthThroughKillsPausesMovesAndSplits(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Controls: 3, Stores: 4, Captures: 1})
	admin, from := l.admin(t), l.now(t)
	eventually(t, "the ranges split", func() error { return admin.SplitAndScatter(t.Context(), []byte("w/h"), []byte("w/p")) })
	hasty := l.pythonCalls("ours", outside.Root("python")) // It often has to ask again for an outcome.
	hasty.Env = append(hasty.Env, "GIVE_UP_AFTER=0")
	callers := append(l.ourCallers(t), caller{name: "hasty-python", do: drive(t, hasty)})

	var mu sync.Mutex
	told := map[string]string{} // From writes to their timestamp.
	commits := make([]atomic.Int64, len(callers))
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer func() { stop(); writers.Wait() }()
	for i, who := range callers {
		writers.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				// Now and then two want the same key in the middle.
				writes := fmt.Sprintf("w/a/%d=%d-%d,w/k/%d=%[2]d-%[3]d,w/z/%[1]d=%[2]d-%[3]d", i, i, n, n%8)
				if got, err := who.do(storeCall{"commit", 0, writes, ""}); err == nil && !strings.HasPrefix(got, "aborted") {
					mu.Lock()
					told[writes] = got
					mu.Unlock()
					commits[i].Add(1)
				}
			}
		})
	}
	goOn := func(after string) {
		for i, who := range callers {
			due := commits[i].Load() + 3
			eventually(t, who.name+" commits after "+after, func() error { return atLeast(int(commits[i].Load()), int(due)) })
		}
	}
	leader := func(key string) (n *cluster.Node) {
		eventually(t, "a leader is known", func() error {
			place, err := l.db.GetPDClient().GetRegion(t.Context(), []byte(key))
			if err != nil || place == nil {
				return errors.Join(err, errors.New("control names no range"))
			}
			store, err := l.db.GetPDClient().GetStore(t.Context(), place.Leader.GetStoreId())
			n = l.NodeAt(store.GetAddress())
			return err
		})
		return n
	}
	goOn("the start")
	for _, key := range []string{"w/a", "w/z"} {
		n := leader(key)
		n.Pause()
		goOn("a pause")
		n.Resume()
	}
	for _, n := range []*cluster.Node{leader("w/a"), l.Controls[0]} {
		must(t, l.WaitReady(t.Context()))
		n.Kill()
		goOn("a kill")
		must(t, n.Start())
	}
	must(t, l.WaitReady(t.Context()))
	for _, n := range l.Stores { // Commits that are under way lose their replies, and may take effect later.
		n.Pause()
	}
	time.Sleep(4 * time.Second)
	for _, n := range l.Stores {
		n.Resume()
	}
	goOn("a pause of all stores")
	eventually(t, "a range moves", func() error {
		_, err := admin.Move(t.Context(), []byte("w/a"), 0, 0)
		return err
	})
	merges, calm := l.reshape(t, "w/k/4", "w/a/2")
	eventually(t, "ranges merge", func() error { return atLeast(merges(), 4) })
	calm()
	goOn("moves and splits")
	stop()
	writers.Wait()

	fed := map[string]string{}
	for _, txn := range l.transactions(t, "w/", from) {
		fed[showChanges(txn)] = txn.TS.String()
	}
	for writes, ts := range fed {
		if told[writes] != ts {
			t.Errorf("the feed has %s at %s, and its writer was told %q", writes, ts, told[writes])
		}
	}
	if len(fed) != len(told) {
		t.Errorf("the feed has %d transactions, and the writers were told of %d", len(fed), len(told))
	}
}

func TestOurWritersCommitWhatTheLimitsAllowAndNoMore(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{}})
	rowsOf := func(format string, count int) string {
		rows := make([]string, count)
		for i := range rows {
			rows[i] = fmt.Sprintf(format, i)
		}
		return strings.Join(rows, ",")
	}
	for _, who := range l.ourCallers(t)[:2] {
		prefix := who.name + "/"
		for shape, writes := range []string{
			rowsOf(prefix+"0/%05d=#900", 32_768),
			rowsOf(prefix+"1/%d=#"+fmt.Sprint(change.MaxValueBytes), 7),
			rowsOf(prefix+"2/%0"+fmt.Sprint(change.MaxKeyBytes-len(prefix)-2)+"d=v", 1200),
			prefix + "3/empty=",
		} {
			var ts client.Timestamp
			eventually(t, who.name+" commits", func() error {
				got, err := who.do(storeCall{"commit", 0, writes, ""})
				if _, notTS := fmt.Sscan(got, (*uint64)(&ts)); notTS != nil {
					return errors.Join(err, errors.New(got))
				}
				return nil
			})
			if got, err := who.do(storeCall{"scan", ts, fmt.Sprint(prefix, shape), fmt.Sprint(prefix, shape+1)}); got != writes {
				t.Errorf("%s read back %d bytes of rows for %d: %v", who.name, len(got), len(writes), err)
			}
		}
		for writes, limit := range map[string]string{rowsOf(prefix+"4/%05d=v", 32_769): "--max-txn-keys", fmt.Sprint(prefix, "4/=#", change.MaxValueBytes+1): "spread it"} {
			eventually(t, who.name+" is told of the limit", func() error {
				if got, err := who.do(storeCall{"commit", 0, writes, ""}); !strings.HasPrefix(got, "aborted") || !strings.Contains(got, limit) {
					return errors.Join(err, errors.New(got))
				}
				return nil
			})
		}
		eventually(t, who.name+" deletes", func() error {
			_, err := who.do(storeCall{"commit", 0, prefix + "3/empty", ""})
			if left := len(l.scan(t, prefix+"3", l.now(t))) + len(l.scan(t, prefix+"4", l.now(t))); left > 0 {
				return errors.Join(err, fmt.Errorf("%d rows are left", left))
			}
			return nil
		})
	}
}

func TestPythonWriterFollowsItsPageAndUsesCertificates(t *testing.T) {
	t.Parallel()
	python, l := installPackage(t), startLabOf(t, cluster.Config{Captures: 1, TLS: true})
	writer, err := l.Issue(certs.Identity{Role: certs.Writer, Name: "dispatch"})
	must(t, err)
	consumer, err := l.Issue(certs.Identity{Role: certs.Consumer, Name: "search", Prefixes: []string{"load/"}})
	must(t, err)
	page, err := os.ReadFile(outside.Root("python", "README.md"))
	must(t, err)
	example := regexp.MustCompile("(?s)```python\n(from rangefeed.writer .*?)```").FindStringSubmatch(string(page))[1]
	run := func(dir string) *process {
		return python("-c", strings.Replace(example, `["127.0.0.1:7400"]`, fmt.Sprintf("[%q], certs=%q", l.ControlAddrs()[0], dir), 1))
	}
	from := l.now(t)
	run(writer).expectExit(t, 0, "b'load/17' b'booked'")
	run(writer).expectExit(t, 0, "b'load/17' b'booked'")
	run(consumer).expectExit(t, 1, "rangefeed.errors.Refused")
	if got := l.transactions(t, "", from); len(got) != 2 || showChanges(got[1]) != "count/bookings=2,load/17=booked" {
		t.Errorf("the feed has %v", got)
	}
}

func TestStockPythonCommitFailsIfItReachesNoStore(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Captures: 1})
	for _, n := range l.Stores {
		n.Kill()
	}
	if _, err := drive(t, l.pythonCalls("stock", ""))(storeCall{"commit", 0, "a=1", ""}); err == nil || !strings.Contains(err.Error(), "rangefeed.writer") {
		t.Errorf("with every store down, the commit gave %v", err)
	}
}

func TestStockPythonScanShowsItsTransactionsOwnInserts(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Captures: 1})
	if got, err := drive(t, l.pythonCalls("stock", ""))(storeCall{"own", 0, "a", "b"}); err == nil && got != "a=own" {
		t.Errorf("the scan gave %q", got)
	}
}

func TestStockJavaCommitsAnEmptyValue(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Captures: 1})
	_, err := drive(t, l.javaCalls("stock", "tikv"))(storeCall{"commit", 0, "a=", ""})
	if got := l.scan(t, "a", l.now(t)); err == nil && !maps.Equal(got, map[string]string{"a": ""}) {
		t.Errorf("the store has %q", got)
	} else if err != nil && !strings.Contains(err.Error(), "io.rangefeed.Transaction") {
		t.Errorf("the refusal names no way forward: %v", err)
	}
}

func TestStockJavaNeverCallsAnEmptyValueMissing(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Captures: 1})
	ours, stock := drive(t, l.javaCalls("ours", "tikv")), drive(t, l.javaCalls("stock", "tikv"))
	_, err := ours(storeCall{"commit", 0, "a=", ""})
	must(t, err)
	at := l.now(t)
	if got, err := stock(storeCall{"get", at, "a", ""}); err == nil || !strings.Contains(err.Error(), "read it with batchGet, or with io.rangefeed.Transaction") {
		t.Errorf("the get gave %q: %v", got, err)
	}
	absent, err := stock(storeCall{"get", at, "absent", ""})
	must(t, err)
	batch, err := stock(storeCall{"batch", at, "a", ""})
	must(t, err)
	if own, err := ours(storeCall{"get", at, "a", ""}); err != nil || own == absent || own != batch {
		t.Errorf("our get gave %q, batchGet %q, and a missing key %q: %v", own, batch, absent, err)
	}
}

func TestThreadsThatCommitOneJavaTransactionAreToldTheSame(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Captures: 1})
	do := drive(t, l.javaCalls("ours", "tikv"))
	for i := range 30 {
		if got, err := do(storeCall{"race", 0, fmt.Sprintf("%d/a=#300000,%[1]d/z=2", i), ""}); err != nil || strings.Contains(got, " and ") {
			t.Fatalf("the threads were told %s: %v", got, err)
		}
	}
}
