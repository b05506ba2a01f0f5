//go:build integration

package integration

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// The later copy's link holds each of its commits for a second, or until the earlier copy has made two more.
func TestACopyTakesOverThroughASlowLink(t *testing.T) {
	t.Parallel()
	s, l := startS3(t), startLab(t)
	service := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.Addr})
	var manifests atomic.Int64
	link := func(beforeManifest func()) string {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "-manifest") {
				beforeManifest()
			}
			service.ServeHTTP(w, r)
		}))
		t.Cleanup(proxy.Close)
		return proxy.URL
	}
	run := &trial{T: t, lab: l, system: s, name: "busy"}
	run.begin(0)
	earlier := run.start("--s3-endpoint", link(func() { manifests.Add(1) }))
	run.catchUp(earlier)
	later := run.start("--s3-endpoint", link(func() {
		for seen, began := manifests.Load(), time.Now(); manifests.Load() < seen+2 && earlier.running() && time.Since(began) < time.Second; {
			time.Sleep(time.Millisecond)
		}
	}))
	earlier.expectExit(t, 1, "")
	run.finish(later)
}
