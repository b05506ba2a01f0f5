//go:build integration

package operator

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// patience is how long a test waits for what must happen, on a slow machine.
const patience = 2 * time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

type browser struct {
	t   *testing.T
	ctx context.Context
}

// newBrowser can resolve no name but evil.example, which it takes for loopback.
func newBrowser(t *testing.T) browser {
	ctx, stop := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.NoSandbox, chromedp.WindowSize(1440, 1000),
		chromedp.Flag("host-resolver-rules", "MAP evil.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return browser{t, ctx}
}

func (b browser) open(url string) { check(b.t, chromedp.Do(b.ctx, chromedp.Navigate(url))) }

func (b browser) eval(script string) string {
	return must(chromedp.Run(b.ctx, chromedp.Evaluate[string]("(async () => String("+script+"))()", chromedp.EvalAwaitPromise)))
}

func (b browser) await(script, want string) {
	b.t.Helper()
	eventually(b.t, func() error {
		if got := b.eval(script); !strings.Contains(got, want) {
			return fmt.Errorf("%s is %q, want %q", script, got, want)
		}
		return nil
	})
}

func (b browser) sees(id, want string) {
	b.t.Helper()
	b.await(fmt.Sprintf("document.getElementById(%q).textContent", id), want)
}

func TestPageFollowsAClusterThroughTrouble(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Controls: 3, Racks: 3, Captures: 1})
	admin := must(client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()}))
	defer admin.Close()
	feed := must(client.New(client.Config{Addresses: c.CaptureAddrs()}))
	defer feed.Close()
	const hostile = "<img src=x>"
	check(t, admin.SplitAndScatter(t.Context(), []byte(hostile), []byte("load/"), []byte("\xff")))
	check(t, feed.Ack(t.Context(), hostile, must(feed.Now(t.Context()))))
	reader := must(feed.Read(t.Context(), client.Options{Consumer: "search", IfNew: client.BeginNow}))
	defer reader.Close()

	b := newBrowser(t)
	console := chromedp.Console(b.ctx)
	b.open("http://" + c.Controls[0].Listen + "/")
	b.sees("headline", "Nothing is holding the checkpoint")
	b.sees("tiles", "3 of 3")
	b.sees("racks", "r3")
	b.sees("captures", c.Captures[0].Listen)
	b.sees("consumers", "search")
	b.sees("consumers", hostile+"not connected")
	b.await(`document.querySelector("#chart .series.good").getTotalLength() > 0`, "true")

	// From a copy, because Chromium warns of reading one canvas again and again.
	const firstSquare = `(pen => (pen.drawImage(document.getElementById("map"), -20, -20), pen.getImageData(0, 0, 1, 1).data))(
		new OffscreenCanvas(1, 1).getContext("2d"))`
	const teal, red = "20,184,166,255", "220,47,69,255"
	b.await(firstSquare, teal)
	corner := must(chromedp.Run(b.ctx, chromedp.Dimensions(chromedp.ID("map")))).Content
	check(t, chromedp.Do(b.ctx, chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, corner[0]+70, corner[1]+20)))
	b.sees("map-note", hostile)

	c.Stores[0].Kill()
	c.Stores[1].Kill()
	b.sees("headline", "The checkpoint is")
	b.sees("detail", "replicas")
	b.sees("tiles", "1 of 3")
	b.await(firstSquare, red)
	check(t, c.Start())
	b.sees("headline", "Nothing is holding the checkpoint")
	b.await(firstSquare, teal)

	c.Controls[1].Kill()
	c.Controls[2].Kill()
	b.sees("headline", "cannot reach the oracle")

	b.eval(`console.log("the end")`)
	for m, err := range console {
		if check(t, err); m.Text == "the end" {
			break
		}
		t.Errorf("the browser complained: %s", m)
	}
	c.Controls[0].Kill()
	b.sees("headline", "not answering")
}

func TestOtherSitesCannotCallTheAdminAPIOrEtcd(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	control := c.Controls[0].Listen
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<p>hello") }))
	defer site.Close()
	admin := must(client.NewAdmin(client.AdminConfig{Control: []string{control}}))
	defer admin.Close()

	b := newBrowser(t)
	rebound := "http://" + strings.Replace(control, "127.0.0.1", "evil.example", 1)
	for _, attack := range []struct {
		page, target string
		ranges       int
	}{
		{site.URL, "http://" + control, 1},
		{rebound + "/healthz", rebound, 1},
		{"http://" + control + "/healthz", "http://" + control, 2}, // The same script works from the node's own origin.
	} {
		b.open(attack.page)
		b.eval(fmt.Sprintf(`await fetch(%q, {method: "POST", mode: "no-cors", body: '{"keys":["m"]}'})`, attack.target+"/v1/ranges/split"))
		if got := must(admin.Status(t.Context())).Ranges; got != attack.ranges {
			t.Fatalf("after a split from %s there are %d ranges", attack.page, got)
		}
	}
	b.open("http://" + c.Controls[0].PeerListen + "/members")
	b.await("document.body.textContent", "forbidden")
}
