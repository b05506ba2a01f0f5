package control_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

const votingSeconds, followingCaptures = 10, 12

// A crowd is simulated stores, which vote in real sessions and follow real beats, but lock and store nothing.
// Clients take a start timestamp for each commit, and a commit has two parts.
type crowd struct {
	control          []string
	stores, perStore int
	seconds          int
	logged           bool
}

// BenchmarkSequencedCommits offers the oracle Harborline's load from a crowd. With the log of decisions, some capture nodes follow that.
func BenchmarkSequencedCommits(b *testing.B) {
	for _, load := range []struct {
		stores, perStore int
		log              adminapi.LogMode
	}{{400, 625, "off"}, {400, 625, "on"}, {1000, 625, "off"}, {1000, 625, "on"}, {400, 2500, "off"}, {400, 2500, "on"}} {
		b.Run(fmt.Sprintf("%d/%d/%s", load.stores, load.stores*load.perStore, load.log), func(b *testing.B) {
			c := startControls(b)
			k := crowd{c.ControlAddrs(), load.stores, load.perStore, votingSeconds, load.log == adminapi.LogOn}
			stores := k.join(b, "127.0.0.1", k.stores)
			must(adminOf(b, c).WaitReady(b.Context(), k.stores, 0))(b)
			switchDecisionLog(b, k.control, stores[0].Link, load.log)
			oracle := oracleOf(b, c)
			peer := c.Controls[(oracle.Index+1)%len(c.Controls)]

			begins := time.Now().Add(2 * time.Second)
			var wg sync.WaitGroup
			defer wg.Wait()
			if k.logged {
				wg.Go(func() { k.follow(b, followingCaptures, begins) })
			}
			wg.Go(func() {
				time.Sleep(time.Until(begins))
				cpu, peerCPU := metric(b, oracle, "process_cpu_seconds_total"), metric(b, peer, "process_cpu_seconds_total")
				time.Sleep(votingSeconds * time.Second)
				b.ReportMetric((metric(b, oracle, "process_cpu_seconds_total")-cpu)/votingSeconds, "oracle-cores")
				b.ReportMetric((metric(b, peer, "process_cpu_seconds_total")-peerCPU)/votingSeconds, "peer-cores")
				b.ReportMetric(metric(b, oracle, "rangefeed_control_decision_log_bytes")/(1<<20), "log-MiB")
				const syncs = "rangefeed_control_decision_log_sync_seconds_"
				b.ReportMetric(1000*metric(b, oracle, syncs+"sum")/max(metric(b, oracle, syncs+"count"), 1), "durable-ms")
			})
			k.vote(b, stores, 0, begins)
		})
	}
}

var (
	crowdControl = flag.String("crowd.control", "", "the addresses of running control nodes, for BenchmarkCrowdOnHosts")
	crowdAddress = flag.String("crowd.address", "", "this host's address")
	crowdHosts   = flag.Int("crowd.hosts", 1, "how many hosts simulate stores")
	crowdHost    = flag.Int("crowd.host", 0, "which of those this is, from 0; any further host follows the log, like a capture node")
	crowdStores  = flag.Int("crowd.stores", 400, "the stores of all hosts")
	crowdRate    = flag.Int("crowd.rate", 625, "commits a second for each store")
	crowdSeconds = flag.Int("crowd.seconds", votingSeconds, "how long they vote")
	crowdBegins  = flag.Int64("crowd.begins", 0, "when they begin, in seconds since 1970")
	crowdLogged  = flag.Bool("crowd.logged", true, "whether the log of decisions has been switched on")
)

// BenchmarkCrowdOnHosts is one host's share of BenchmarkSequencedCommits, on separate machines. Start it on all of them
// with -test.benchtime 1x, against a new control. The first host must start first, since its stores take the only range.
func BenchmarkCrowdOnHosts(b *testing.B) {
	if *crowdControl == "" {
		b.Skip("it needs -crowd.control")
	}
	k, begins := crowd{strings.Split(*crowdControl, ","), *crowdStores, *crowdRate, *crowdSeconds, *crowdLogged}, time.Unix(*crowdBegins, 0)
	if *crowdHost >= *crowdHosts {
		k.follow(b, 1, begins)
		return
	}
	from, to := k.stores**crowdHost / *crowdHosts, k.stores*(*crowdHost+1) / *crowdHosts
	k.vote(b, k.join(b, *crowdAddress, to-from), from, begins)
}

func (k crowd) join(b *testing.B, host string, stores int) []*controltest.Store {
	world := controltest.NewStores(b, k.control)
	world.Host, world.WatermarkInterval = host, time.Second
	return world.Add(stores, max(stores/8, 3))
}

// vote plays the stores from an index on, and their share of the clients.
func (k crowd) vote(b *testing.B, stores []*controltest.Store, from int, begins time.Time) {
	time.Sleep(time.Until(begins.Add(-time.Second)))
	ctx, cancel := context.WithDeadline(b.Context(), begins.Add(3*time.Duration(k.seconds)*time.Second))
	var others, voting sync.WaitGroup
	defer others.Wait()
	defer cancel()
	voters := make([]*voter, len(stores))
	for i, s := range stores {
		voters[i] = &voter{
			index: from + i, of: k.stores, rate: k.perStore, first: timestamp.At(begins.Add(-time.Second)), logged: k.logged,
			commits: make([]timestamp.TS, 2*k.perStore*k.seconds), waits: hdrhistogram.New(1, 60e6, 2),
		}
		voting.Go(func() { voters[i].session = s.Link.OpenSession(ctx, false, nil) })
		others.Go(func() { s.Link.Fences().Run(ctx, func(timestamp.TS, time.Duration) {}) })
	}
	voting.Wait()
	const clientInterval, perRequest = 5 * time.Millisecond, 100
	for range len(stores) * k.perStore / (perRequest * int(time.Second/clientInterval)) {
		conn := must(pdconn.Open(ctx, k.control, nil))(b)
		others.Go(func() {
			defer conn.Close()
			for tick := time.Tick(clientInterval); ctx.Err() == nil; <-tick {
				conn.Timestamps(perRequest, func(timestamp.TS) {})
			}
		})
	}
	time.Sleep(time.Until(begins))
	for _, v := range voters {
		voting.Go(func() { v.vote(begins) })
		voting.Go(func() { v.listen(begins) })
	}
	voting.Wait()
	b.ReportMetric(float64(len(stores)*k.perStore*k.seconds)/time.Since(begins).Seconds(), "commits/s")
	waits, wrong := hdrhistogram.New(1, 60e6, 2), 0
	for _, v := range voters {
		waits.Merge(v.waits)
		for t := range len(v.commits) / 2 {
			own, other := v.commits[2*t], (v.index+v.distance(t))%k.stores-from
			if own == 0 || other >= 0 && other < len(voters) && own != voters[other].commits[2*t+1] {
				wrong++
			}
		}
	}
	report(b, "stamp", waits)
	if wrong > 0 {
		b.Errorf("%d transactions got no stamp, or two that differ; stamps took %d ms at the median", wrong, waits.ValueAtQuantile(50)/1000)
	}
}

// follow plays some capture nodes, and reports how old the batches are when they come.
func (k crowd) follow(b *testing.B, captures int, begins time.Time) {
	ctx, cancel := context.WithDeadline(b.Context(), begins.Add(time.Duration(k.seconds)*time.Second))
	defer cancel()
	var mu sync.Mutex
	ages, stamps := hdrhistogram.New(1, 60e6, 2), 0
	var wg sync.WaitGroup
	for range captures {
		link := must(uplink.New(uplink.Config{Addresses: k.control, Dial: controltest.Dial, Log: slog.New(slog.DiscardHandler)}))(b)
		wg.Go(func() { _ = link.Run(ctx) })
		wg.Go(func() {
			time.Sleep(time.Until(begins.Add(-time.Second)))
			behind := time.Hour // The oracle's clock, and the way from there at its quickest.
			for range 20 {
				if now, err := link.Timestamp(ctx); err == nil {
					behind = min(behind, time.Since(now.Time()))
				}
			}
			link.FollowDecisions(ctx, func(batch *sequence.Batch) {
				age, count := time.Since(batch.Fence.Time())-behind, 0
				for range batch.Stamps() {
					count++
				}
				mu.Lock()
				defer mu.Unlock()
				stamps += count
				_ = ages.RecordValue(max(age.Microseconds(), 1))
			})
		})
	}
	wg.Wait()
	b.ReportMetric(float64(stamps/captures/k.seconds), "followed/s")
	report(b, "followed", ages)
}

// A voter is a simulated store. Its vote 2k is for its own transaction k, and its vote 2k+1 for that of another store.
type voter struct {
	index, of, rate int
	first           timestamp.TS // The start of the first transaction.
	logged          bool
	session         *uplink.Session
	commits         []timestamp.TS // For each vote.
	waits           *hdrhistogram.Histogram
}

// distance says how far round the ring of stores the second part of each store's transaction k lies.
func (v *voter) distance(k int) int { return 1 + k%(v.of-1) }

func (v *voter) dueAfter(vote int) time.Duration {
	return time.Duration(vote/2) * time.Second / time.Duration(v.rate)
}

func (v *voter) vote(began time.Time) {
	for next, mark := 0, uint64(1); next < len(v.commits); mark++ {
		time.Sleep(5 * time.Millisecond)
		m := &sequence.Up{Mark: mark, Store: uint64(v.index + 1), Incarnation: 1}
		for ; next < len(v.commits) && v.dueAfter(next) <= time.Since(began); next++ {
			k, part := next/2, next%2
			owner := (v.index - part*v.distance(k) + v.of) % v.of
			name := sequence.Name{Start: v.first + timestamp.TS(k*v.of+owner)}
			m.Votes = append(m.Votes, sequence.Vote{Part: sequence.Part{Name: name, Index: uint8(part), Count: 2}, Mark: mark})
			if v.logged {
				m.Votes[len(m.Votes)-1].Serial = uint64(1<<28 + next) // As after some days.
			}
		}
		v.session.Send(m)
	}
}

func (v *voter) listen(began time.Time) {
	v.session.Run(func(m *sequence.Down) {
		now := time.Since(began)
		for _, a := range m.Answers {
			v.commits[a.Ticket] = a.Commit
			_ = v.waits.RecordValue((now - v.dueAfter(int(a.Ticket))).Microseconds())
		}
		if int(v.waits.TotalCount()) == len(v.commits) {
			v.session.Close()
		}
	})
}
