//go:build integration

package integration

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// These are stories of TestOpenSearch.

func lastingAnswers(t *testing.T, o openSearchSystem) {
	answering := func(code int, body string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(code)
			_, _ = io.WriteString(w, body)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	moved := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, o.URL+r.RequestURI, http.StatusMovedPermanently)
	}))
	defer moved.Close()
	l := startLab(t)
	for url, remedy := range map[string]string{
		moved.URL:                                  "answered 301",
		answering(http.StatusOK, "<html>"):         "is not JSON",
		o.URL + "/wrong/path":                      "check --url",
		answering(http.StatusNotFound, ""):         "--url leads to OpenSearch",
		answering(http.StatusMethodNotAllowed, ""): "--url leads to OpenSearch",
		answering(http.StatusForbidden, `{"error":{"type":"security_exception","reason":"no permissions for [indices:data/read/get]"}}`): "that right",
	} {
		l.startSink(t, o, "lasting", "--url", url).expectExit(t, 1, remedy)
	}

	must(t, o.call("PUT", "/_index_template/narrow", []byte(`{"index_patterns":["narrow-storage"],"template":{"settings":{"max_result_window":100}}}`), nil))
	l.startSink(t, o, "narrow").expectExit(t, 1, "index.max_result_window")
	must(t, o.call("PUT", "/narrow-storage/_settings", []byte(`{"max_result_window":2000}`), nil))
	l.startSink(t, o, "narrow", "--until", l.now(t).String()).expectExit(t, 0, "")
}

func limitOnMemory(t *testing.T, o openSearchSystem) {
	limit := func(to string) {
		must(t, o.call("PUT", "/_cluster/settings", []byte(`{"transient":{"network.breaker.inflight_requests.limit":`+to+`}}`), nil))
	}
	h, want := takeOver(t, o.destination(t, "tight"), "only"), numbered("load/", 0, 100, 1000)
	var changes []client.Change
	for key, value := range want {
		changes = append(changes, put(10, key, value))
	}
	limit(`"350kb"`)
	defer limit("null")
	must(t, h.apply(10, changes...))
	sameRows(t, o.read(t, "tight").rows, want)
}

// A proxy stands for the pipeline, since this OpenSearch has no processors.
func failingPipeline(t *testing.T, o openSearchSystem) {
	target, err := url.Parse(o.URL)
	must(t, err)
	direct := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isBulkOfChanges(r) {
			direct.ServeHTTP(w, r)
			return
		}
		_, _ = io.WriteString(w, `{"items":[{"index":{"status":500,"error":{"type":"fail_processor_exception","reason":"no carrier"}}}]}`)
	}))
	defer proxy.Close()
	err = takeOver(t, o.table(t, proxy.URL, `failed: {prefix: ""}`), "only").apply(10, put(10, "a", `{}`))
	if refused, ok := errors.AsType[*sink.RefusedError](err); !ok || string(refused.Key) != "a" {
		t.Errorf("got %v, want a refusal of a", err)
	}
}
