package conformance

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// backlogChanges of 250-byte values are written for the readers to read.
const backlogChanges = 1_000_000

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// writeBacklog writes half a million keys twice.
func writeBacklog(b *testing.B, c *cluster.Cluster) {
	const perTransaction = 500
	db := must(kv.Open(b.Context(), kv.Config{Control: c.ControlAddrs()}))
	defer db.Close()
	value := []byte(strings.Repeat("0123456789", 25))
	for range 2 {
		var g errgroup.Group
		g.SetLimit(16)
		for first := 0; first < backlogChanges/2; first += perTransaction {
			g.Go(func() error {
				txn := must(db.Begin())
				for i := first; i < first+perTransaction; i++ {
					must(0, txn.Set(fmt.Appendf(nil, "load/%012d", i), value))
				}
				return txn.Commit(b.Context())
			})
		}
		must(0, g.Wait())
	}
}

// BenchmarkReaders times each way to read a backlog from a real capture node, and
// weighs the node under readers that stall.
func BenchmarkReaders(b *testing.B) {
	c := clustertest.Start(b, cluster.Config{Captures: 1})
	capture := c.Captures[0]
	feed := must(client.New(client.Config{Addresses: c.CaptureAddrs()}))
	defer feed.Close()
	from := must(feed.Now(b.Context()))
	writeBacklog(b, c)
	until := must(feed.Now(b.Context()))
	query := fmt.Sprintf("/v1/feed?from=%s&until=%s", from, until)

	read := func(name string, want int, o client.Options) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				got := 0
				for batch, err := range must(feed.Read(b.Context(), o)).Batches(b.Context()) {
					for change := range must(batch, err).All() {
						got += len(change.Value) / 250
					}
					if name != "go-keeping" {
						batch.Release()
					}
				}
				if got != want {
					b.Fatalf("got %d", got)
				}
			}
			b.ReportMetric(float64(b.N*want)/b.Elapsed().Seconds(), "changes/s")
		})
	}
	read("go", backlogChanges, client.Options{From: &from, Until: &until})
	read("go-keeping", backlogChanges, client.Options{From: &from, Until: &until})
	read("before", backlogChanges, client.Options{From: &from, Until: &until, Before: true})
	read("snapshot", backlogChanges/2, client.Options{From: &until, Until: &until, Snapshot: true})
	b.Run("http", func(b *testing.B) {
		buf := make([]byte, 256<<10)
		for b.Loop() {
			body := must(http.Get("http://" + capture.Listen + query)).Body
			if n := must(io.CopyBuffer(struct{ io.Writer }{io.Discard}, body, buf)); n < 300*backlogChanges {
				b.Fatalf("got %d bytes", n)
			}
		}
		b.ReportMetric(float64(b.N*backlogChanges)/b.Elapsed().Seconds(), "changes/s")
	})

	overHTTP := func(query string) func() io.Closer {
		return func() io.Closer {
			conn := must(net.Dial("tcp", capture.Listen))
			must(fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", query, capture.Listen))
			if resp := must(http.ReadResponse(bufio.NewReader(conn), nil)); resp.StatusCode != http.StatusOK {
				panic(resp.Status)
			}
			return conn
		}
	}
	stall := func(name string, open func() io.Closer) {
		b.Run("stalled/"+name, func(b *testing.B) {
			must(0, capture.Restart())
			must(0, capture.WaitHealthy(b.Context()))
			for range 1000 {
				defer open().Close()
			}
			time.Sleep(10 * time.Second)
			peak := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", capture.PID()))))
			b.ReportMetric(must(strconv.ParseFloat(string(peak[1]), 64))/1024, "peak-MiB")
		})
	}
	stall("http", overHTTP(query))
	stall("before", overHTTP(query+"&before=true"))
	stall("snapshot", overHTTP("/v1/feed?snapshot=true"))
	stall("grpc", func() io.Closer {
		conn := must(rpc.Dial(capture.Listen, nil, grpc.WithInitialWindowSize(256<<10)))
		must(must(pb.NewFeedClient(conn).Read(b.Context(), &pb.FeedRequest{Version: pb.FeedVersion, From: new(uint64(from))})).Recv())
		return conn
	})
}
