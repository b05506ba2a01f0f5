//go:build integration

package integration

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// TestHostedS3 puts a proxy with one of Amazon's documented rules before the fake service.
func TestHostedS3(t *testing.T) {
	t.Parallel()
	s, l := startS3(t), startLab(t)
	// under returns a function that runs a sink up to the present. The rule returns the status and code of a refusal, or zero.
	under := func(t *testing.T, name string, rule func(*http.Request) (int, string)) func(keys ...string) *process {
		service := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.Addr})
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			status, code := rule(r)
			if status == 0 {
				service.ServeHTTP(w, r)
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
		}))
		t.Cleanup(proxy.Close)
		return func(keys ...string) *process {
			if keys == nil {
				keys = []string{"--prefix", name + "/"}
			}
			flags := []string{"--name", name, "--interval", "50ms", "--capture", l.CaptureAddrs()[0], "--s3-endpoint", proxy.URL, "--until", l.now(t).String()}
			return l.rangefeed(t, overriding(slices.Concat([]string{"sink"}, s.flags(name), keys), flags)...)
		}
	}
	write := func(t *testing.T, key string, bytes int) {
		var incompressible strings.Builder
		for incompressible.Len() < bytes {
			incompressible.WriteString(rand.Text())
		}
		must(t, l.commit(t.Context(), map[string]string{key: incompressible.String()}))
	}
	expectAll := func(t *testing.T, name string) { sameRows(t, s.read(t, name).rows, l.scan(t, name+"/", l.now(t))) }

	t.Run("ObjectLockDemandsAChecksum", func(t *testing.T) {
		run := under(t, "locked", func(r *http.Request) (int, string) {
			if r.Method == http.MethodPut && r.Header.Get("Content-MD5") == "" {
				return http.StatusBadRequest, "InvalidRequest"
			}
			return 0, ""
		})
		write(t, "locked/1", 10)
		run().expectExit(t, 0, "")
		expectAll(t, "locked")
	})

	t.Run("LifecycleRuleArchivesManifests", func(t *testing.T) {
		var archived atomic.Value
		archived.Store("nothing")
		run := under(t, "aged", func(r *http.Request) (int, string) {
			if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/manifests/") && strings.HasSuffix(r.URL.Path, archived.Load().(string)) {
				if found, err := http.Head("http://" + s.Addr + r.URL.Path); err == nil && found.Body.Close() == nil && found.StatusCode == http.StatusOK {
					return http.StatusForbidden, "InvalidObjectState"
				}
			}
			return 0, ""
		})
		for i := range 2 {
			write(t, fmt.Sprint("aged/", i), 10)
			run().expectExit(t, 0, "")
			archived.Store("00001.json")
		}
		expectAll(t, "aged")
		archived.Store(".json")
		run().expectExit(t, 1, ".json: the object has been archived")
	})

	t.Run("ArchivedManifestHoldsUpANewColumnButNotANewTable", func(t *testing.T) {
		var archived atomic.Bool
		run := under(t, "grown", func(r *http.Request) (int, string) {
			if archived.Load() && r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/manifests/") && strings.HasSuffix(r.URL.Path, "00001.json") {
				return http.StatusForbidden, "InvalidObjectState"
			}
			return 0, ""
		})
		with := func(tables string) *process {
			file := filepath.Join(t.TempDir(), "tables.yaml")
			must(t, os.WriteFile(file, []byte("tables: {"+tables+"}"), 0o600))
			return run("--tables", file)
		}
		const loads, bids = `loads: {prefix: grown/load/}`, `bids: {prefix: grown/bid/, columns: {n: bigint}}`
		must(t, l.commit(t.Context(), map[string]string{"grown/load/1": `{"n":1}`, "grown/bid/1": `{"n":2}`}))
		with(loads).expectExit(t, 0, "")
		archived.Store(true)
		with(loads+", "+bids).expectExit(t, 0, "tables=bids")
		with(`loads: {prefix: grown/load/, columns: {n: bigint}}, `+bids).expectExit(t, 1, "00001.json: the object has been archived")
		with(loads+", "+bids).expectExit(t, 0, "")
	})

	t.Run("DirectoryBucketIsRefused", func(t *testing.T) {
		run := under(t, "express", func(r *http.Request) (int, string) {
			if r.URL.Query().Has("start-after") {
				return http.StatusNotImplemented, "NotImplemented"
			}
			return 0, ""
		})
		run().expectExit(t, 1, "use a general purpose bucket")
	})

	t.Run("UploadsHaveALimit", func(t *testing.T) {
		run := under(t, "small", func(r *http.Request) (int, string) {
			if r.ContentLength > 100<<10 {
				return http.StatusRequestEntityTooLarge, "TooLarge"
			}
			return 0, ""
		})
		for i := range 20 {
			write(t, fmt.Sprint("small/", i), 30<<10)
		}
		run().expectExit(t, 0, "making requests smaller")
		expectAll(t, "small")
		write(t, "small/tiny", 10)
		write(t, "small/huge", 300<<10)
		run().expectExit(t, 1, `key "small/huge"`)
	})
}
