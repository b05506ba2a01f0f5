package control_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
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

const votingSeconds, followingCaptures = 10, 6

// BenchmarkSequencedCommits offers the oracle Harborline's load from simulated stores, which vote in real
// sessions and follow real beats, but lock and store nothing. Clients take a start timestamp for each commit.
// With the log of decisions, some capture nodes follow that. A commit has two parts.
func BenchmarkSequencedCommits(b *testing.B) {
	for _, load := range []struct {
		stores, perStore int
		log              adminapi.LogMode
	}{{400, 625, "off"}, {400, 625, "on"}, {1000, 625, "off"}, {1000, 625, "on"}, {400, 2500, "off"}, {400, 2500, "on"}} {
		n, commitsPerStore, logged := load.stores, load.perStore, load.log == adminapi.LogOn
		b.Run(fmt.Sprintf("%d/%d/%s", n, n*commitsPerStore, load.log), func(b *testing.B) {
			c := startControls(b)
			world := controltest.NewStores(b, c.ControlAddrs())
			world.WatermarkInterval = time.Second
			stores := world.Add(n, n/8)
			must(adminOf(b, c).WaitReady(b.Context(), n, 0))(b)
			ctx, cancel := context.WithTimeout(b.Context(), 3*votingSeconds*time.Second)
			var others, voting sync.WaitGroup
			defer others.Wait()
			defer cancel()
			first := switchDecisionLog(b, c.ControlAddrs(), stores[0].Link, load.log)
			var followed atomic.Int64
			for _, s := range stores[:followingCaptures] {
				others.Go(func() {
					s.Link.FollowDecisions(ctx, func(batch *sequence.Batch) {
						for range batch.Stamps() {
							followed.Add(1)
						}
					})
				})
			}
			time.Sleep(100 * time.Millisecond) // All starts are then in the past.
			voters := make([]*voter, n)
			for i, s := range stores {
				voters[i] = &voter{index: i, of: n, rate: commitsPerStore, first: first, logged: logged, session: s.Link.OpenSession(ctx, false, nil), commits: make([]timestamp.TS, 2*commitsPerStore*votingSeconds), waits: hdrhistogram.New(1, 60e6, 2)}
				others.Go(func() { s.Link.Fences().Run(ctx, func(timestamp.TS, time.Duration) {}) })
			}
			const clientInterval, perRequest = 5 * time.Millisecond, 100
			for range n * commitsPerStore / (perRequest * int(time.Second/clientInterval)) {
				conn := must(pdconn.Open(ctx, c.ControlAddrs(), nil))(b)
				others.Go(func() {
					defer conn.Close()
					for tick := time.Tick(clientInterval); ctx.Err() == nil; <-tick {
						conn.Timestamps(perRequest, func(timestamp.TS) {})
					}
				})
			}

			oracle := oracleOf(b, c)
			peer := c.Controls[(oracle.Index+1)%len(c.Controls)]
			cpu, peerCPU, began := metric(b, oracle, "process_cpu_seconds_total"), metric(b, peer, "process_cpu_seconds_total"), time.Now()
			for _, v := range voters {
				voting.Go(func() { v.vote(began) })
				voting.Go(func() { v.listen(began) })
			}
			voting.Wait()
			took := time.Since(began).Seconds()
			b.ReportMetric((metric(b, oracle, "process_cpu_seconds_total")-cpu)/took, "oracle-cores")
			b.ReportMetric((metric(b, peer, "process_cpu_seconds_total")-peerCPU)/took, "peer-cores")
			b.ReportMetric(metric(b, oracle, "rangefeed_control_decision_log_bytes")/(1<<20), "log-MiB")
			b.ReportMetric(float64(followed.Load())/followingCaptures/took, "followed/s")
			b.ReportMetric(float64(n*commitsPerStore*votingSeconds)/took, "commits/s")
			waits := hdrhistogram.New(1, 60e6, 2)
			for _, v := range voters {
				waits.Merge(v.waits)
				for k := range len(v.commits) / 2 {
					if own, other := v.commits[2*k], voters[(v.index+v.distance(k))%n].commits[2*k+1]; own == 0 || own != other {
						b.Fatalf("the parts of store %d's transaction %d got the stamps %d and %d", v.index, k, own, other)
					}
				}
			}
			report(b, "stamp", waits)
		})
	}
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
