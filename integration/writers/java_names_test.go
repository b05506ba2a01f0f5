//go:build integration

package writers

import (
	"bytes"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// hostsOption returns the option with which Java resolves names by these lines alone.
func hostsOption(t *testing.T, lines string) string {
	path := filepath.Join(t.TempDir(), "hosts")
	must(t, os.WriteFile(path, []byte(lines), 0o600))
	return "-Djdk.net.hosts.file=" + path
}

func TestJavaGetsPastASilentHostOfAName(t *testing.T) {
	t.Parallel()
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Config{Captures: 1, TLS: secure})
			args := []string{hostsOption(t, "127.0.0.200 localhost\n127.0.0.1 localhost\n"), "Bookings"}
			for _, address := range []string{c.ControlAddrs()[0], c.CaptureAddrs()[0]} {
				_, port, _ := net.SplitHostPort(address)
				silent, err := net.Listen("tcp", "127.0.0.200:"+port) // It accepts connections, as a paused node does.
				must(t, err)
				defer silent.Close()
				args = append(args, "localhost:"+port)
			}
			if args = append(args, "17"); secure {
				writer, writerErr := c.Issue(certs.Identity{Role: certs.Writer, Name: "dispatch"})
				consumer, err := c.Issue(certs.Identity{Role: certs.Consumer, Name: "bookings", Prefixes: []string{"load/"}})
				must(t, writerErr, err)
				args = append(args, writer, consumer)
			}
			if out, err := runJava(t, args...); err != nil || !strings.Contains(out, "load/17 booked\n") {
				t.Errorf("%v:\n%s", err, out)
			}
		})
	}
}

func TestJavasFeedTakesAHostWithAnUnderscore(t *testing.T) {
	t.Parallel()
	l := startLab(t, kv.Sequenced, cluster.Config{Captures: 1})
	ts, err := l.db.Write(t.Context(), kv.Write{Key: []byte("a")})
	must(t, err)
	// A node without TLS refuses a name that is not its own, so this one is reached through a proxy.
	_, port, _ := net.SplitHostPort(proxyTo(t, l.CaptureAddrs()[0]))
	f := follower{t, outside.Drive(t, outside.Java("tikv", hostsOption(t, "127.0.0.1 rangefeed_capture\n"), "Follow"), patience)}
	f.must("open", "rangefeed_capture:"+port, "from=0")
	f.expect("change %d x61 x none", ts)
}

func proxyTo(t *testing.T, address string) string {
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: address}) }})
	t.Cleanup(proxy.Close)
	return proxy.Listener.Addr().String()
}

// runJava returns all that an example prints. The example must end by itself, so no thread may be left.
func runJava(t *testing.T, args ...string) (string, error) {
	var out bytes.Buffer
	cmd := outside.Java("java", args...)
	cmd.Stdout, cmd.Stderr = &out, &out
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, cmd.Start())
	defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
	err := cmd.Wait()
	return out.String(), err
}
