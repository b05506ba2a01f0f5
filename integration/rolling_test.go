//go:build integration

package integration

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// A narrowLink leads to a capture node, whose bytes it passes at a megabyte a second until it is widened.
type narrowLink struct {
	address string
	wide    atomic.Bool
}

func startNarrowLink(t testing.TB, to string) *narrowLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	link := &narrowLink{address: listener.Addr().String()}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go link.relay(near, to)
		}
	}()
	return link
}

func (link *narrowLink) relay(near net.Conn, to string) {
	defer near.Close()
	far, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(far, near)
		far.Close()
	}()
	for buf := make([]byte, 16<<10); err == nil; {
		var n int
		if n, err = far.Read(buf); err == nil {
			_, err = near.Write(buf[:n])
		}
		if !link.wide.Load() {
			time.Sleep(time.Duration(n) * time.Microsecond)
		}
	}
}

// startLabForLongLoads has holds so short that a load lets the changes catch up every two seconds. The retention
// stays long, so that only the test moves the horizon, however slow the machine is.
func startLabForLongLoads(t testing.TB) (*lab, *narrowLink) {
	l := startLabOf(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--max-hold", "16s"}}})
	return l, startNarrowLink(t, l.CaptureAddrs()[0])
}

// repeatedly calls write fifty times a second.
func repeatedly(t testing.TB, write func()) workload {
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			write()
		}
	})
	t.Cleanup(writer.Wait)
	return workload{func() { cancel(); writer.Wait() }}
}

// overtakeLoad kills a sink twice amid its load, and each time raises the horizon as far as the sink's holds allow.
// It then widens the link, and returns the horizon with the sum of the changes between from and that.
func (l *lab) overtakeLoad(t *testing.T, link *narrowLink, from client.Timestamp, start func() *process, consumers ...string) (horizon client.Timestamp, collected client.Sum) {
	horizon = from
	for range 2 {
		time.Sleep(horizon.Add(2500 * time.Millisecond).Sub(l.now(t)))
		s, held := start(), client.Timestamp(1<<63)
		for _, name := range consumers {
			l.waitForAck(t, name, horizon.Add(time.Second), s)
			c, err := l.feed.Consumer(t.Context(), name)
			must(t, err)
			held = min(held, c.TS)
		}
		l.expectStatus(t, consumers[0]+` .*loading: [1-9]\d* rows, \d+/s`)
		s.kill()
		sum, err := l.feed.Audit(t.Context(), horizon, held, client.Keys{})
		must(t, err)
		horizon, collected = held, collected.Plus(sum)
		l.rangefeed(t, "gc", "--control", l.ControlAddrs()[0], "--force", "--horizon", horizon.String()).expectExit(t, 0, "")
	}
	link.wide.Store(true)
	return horizon, collected
}

func loadOutlastsItsSnapshot(t *trial) {
	const rows, rowBytes = 6000, 4000
	var link *narrowLink
	t.lab, link = startLabForLongLoads(t)
	for first := 0; first < rows; first += 500 {
		must(t, t.lab.commit(t.Context(), numbered(t.name+"/", first, 500, rowBytes)))
	}
	random := chance.Stream(t, "writes")
	key := func() string { return fmt.Sprintf("%s/%08d", t.name, random.IntN(rows+rows/10)) }
	t.lab.rangefeed(t, "range", "split", key(), key(), key(), "--scatter", "--control", t.lab.ControlAddrs()[0]).expectExit(t, 0, "")
	hot := key()
	t.load = repeatedly(t, func() {
		_ = t.lab.commit(context.Background(), map[string]string{key(): "", key(): document(1, 60), hot: document(2, 60)}) // The store is the judge.
	})
	t.from = t.lab.now(t)
	start := func() *process { return t.start("--capture", link.address) }
	t.horizon, t.collected = t.lab.overtakeLoad(t.T, link, t.from, start, t.name)
	s := start()
	t.lab.expectStatus(t, t.name+` .* running`)
	t.finish(s)
}

func TestALoadThatOutlastsItsSnapshotBillsEveryPeriodSinceItsStart(tt *testing.T) {
	tt.Parallel()
	const invoices = 4000
	p := startPostgres(tt)
	l, link := startLabForLongLoads(tt)
	t := billingTrial{newMirrorTrial(tt, l, p, "rolled"), p, p.connect(tt)}
	t.declare("carrier: text", "amount: decimal(19,2)")
	random := chance.Stream(t, "writes")
	invoice := func(bytes int) string {
		return fmt.Sprintf(`{"carrier":"c%d","amount":%d.25,"more":%s}`, random.IntN(5), random.IntN(1e6), document(0, bytes))
	}
	for first := 0; first < invoices; first += 200 {
		var some []any
		for id := range 200 {
			some = append(some, first+id, invoice(6000))
		}
		t.write(some...)
	}
	rows := l.scan(t, t.name+"/invoice/", l.now(t))
	var touched sync.Map
	touch := func() string {
		key := t.invoice(random.IntN(invoices))
		touched.Store(key, true)
		return key
	}
	repeatedly(t, func() { _ = l.commit(context.Background(), map[string]string{touch(): "", touch(): invoice(30)}) })
	// The store's totals are read as each period ends, since the horizon will pass it.
	from, totals := l.now(t), map[time.Time]amounts{}
	first := t.endPeriod()
	next := first
	reading := repeatedly(t, func() {
		if now, err := l.feed.Now(t.Context()); err == nil && now.Time().After(next) {
			var keys [][]byte // A slow machine could not read all rows in each period.
			for key := range touched.Range {
				keys = append(keys, []byte(key.(string)))
			}
			values, err := l.db.GetSnapshot(uint64(client.LastBefore(next))).BatchGet(t.Context(), keys)
			must(t, err)
			for _, key := range keys {
				rows[string(key)] = string(values[string(key)].Value)
			}
			totals[next] = totalsOf(rows)
			must(t, l.feed.Ack(t.Context(), "totals", client.LastBefore(next)))
			next = next.Add(time.Second)
		}
	})
	start := func() *process {
		return l.rangefeed(t, append(append([]string{"sink"}, p.tablesFlags()...),
			"--name", t.sink, "--tables", t.file, "--interval", "50ms", "--capture", link.address, "--from", from.String(), "--snapshot")...)
	}
	l.overtakeLoad(tt, link, from, start, t.sink, t.sink+".periods", "totals")
	reading.stop()
	l.waitForAck(t, t.sink+".periods", l.now(t), start())
	eventually(t, "the periods close", func() error { return atLeast(int(t.lastClosed().Unix()), int(next.Unix())) })

	must(t, atLeast(len(totals), 3))
	for end := first.Add(time.Second); end.Before(next); end = end.Add(time.Second) {
		bill, state := documentedQueries(t, t.sink, t.invoices, end)
		t.expectTotals(state, totals[end])
		t.expectTotals(bill, totals[end].minus(totals[end.Add(-time.Second)]))
	}
}

// amounts are by carrier. Every carrier always has some invoice.
type amounts map[string]*big.Rat

var carrierAndAmount = regexp.MustCompile(`^{"carrier":"(\w+)","amount":([\d.]+),`)

func totalsOf(invoices map[string]string) amounts {
	totals := amounts{}
	for _, value := range invoices {
		if value != "" {
			found := carrierAndAmount.FindStringSubmatch(value)
			amount, _ := new(big.Rat).SetString(found[2])
			totals[found[1]] = amount.Add(amount, cmp.Or(totals[found[1]], new(big.Rat)))
		}
	}
	return totals
}

func (a amounts) minus(b amounts) amounts {
	difference := amounts{}
	for carrier := range a {
		difference[carrier] = new(big.Rat).Sub(a[carrier], b[carrier])
	}
	return difference
}

func TestPythonAndTailReadARollingSnapshot(t *testing.T) {
	t.Parallel()
	python, l := installPackage(t), startLabOf(t, cluster.Config{Captures: 2, Shards: 2})
	for first := 0; first < workloadKeys; first += 100 {
		must(t, l.commit(t.Context(), numbered("roll/", first, 100, 20_000)))
	}
	from := l.now(t)
	load := l.startWorkload(t, "roll")
	time.Sleep(1500 * time.Millisecond)
	load.stop()

	p := python(outside.Root("integration", "python", "rolling.py"), strings.Join(l.CaptureAddrs(), ","), "roll/", from.String())
	p.expectExit(t, 0, `{"rows"`)
	var got struct {
		Rows    map[string]string
		Until   client.Timestamp
		Partial int
	}
	must(t, json.Unmarshal([]byte(p.output()[strings.Index(p.output(), `{"rows"`):]), &got))
	must(t, atLeast(got.Partial, 1))
	want := l.scan(t, "roll/", got.Until)
	sameRows(t, got.Rows, want)

	tail := l.rangefeed(t, "tail", "--rolling", "--json", "--prefix", "roll/", "--from", from.String(), "--until", got.Until.String(), "--capture", l.CaptureAddrs()[0])
	tail.expectExit(t, 0, `"partial":true`)
	copied := newReplay()
	for line := range strings.Lines(tail.output()) {
		var e struct {
			Type, Op, Key, Value string
			TS                   client.Timestamp
		}
		if json.Unmarshal([]byte(line), &e) == nil && e.Key != "" { // The other lines are those of standard error.
			copied.add(t, client.Change{TS: e.TS, Key: []byte(e.Key), Value: []byte(e.Value), Delete: e.Op == "delete", Row: e.Type == "row"})
		}
	}
	sameRows(t, copied.rows, want)
}
