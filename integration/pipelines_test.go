//go:build integration

package integration

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/opensearch"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// This OpenSearch has no processors. So each index has an empty pipeline, and a proxy does what the processors `drop` and `set` do.
func divertingPipelines(t *testing.T, o openSearchSystem) {
	must(t, o.call("PUT", "/_ingest/pipeline/empty", []byte(`{"processors":[]}`), nil))
	must(t, o.call("PUT", "/_index_template/diverted", []byte(`{"index_patterns":["diverted*-storage"],"template":{"settings":{"number_of_shards":2}}}`), nil))
	must(t, o.call("PUT", "/archive", []byte(`{"aliases":{"archived":{}}}`), nil))
	target, err := url.Parse(o.URL)
	must(t, err)
	direct := httputil.NewSingleHostReverseProxy(target)
	const noop = `{"_index":"diverted","_id":"a","_version":-3,"result":"noop","status":200}`
	shardOf := func(routing string) int {
		var found struct{ Shards [][]struct{ Shard int } }
		must(t, o.call("GET", "/diverted_routing-storage/_search_shards?routing="+routing, nil, &found))
		return found.Shards[0][0].Shard
	}
	for name, saying := range map[string]string{"drop": "has dropped its document", "progress": "~progress:", "id": `the id "b"`, "index": "the index archive", "routing": "not in its shard"} {
		var address atomic.Pointer[string] // In place of that of the key "a".
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch to := address.Load(); {
			case to != nil && name == "drop" && isBulkOfChanges(r):
				fmt.Fprintf(w, `{"items":[{"index":%s}]}`, noop)
				return
			case to != nil && name == "progress" && r.Method == http.MethodPut:
				fmt.Fprint(w, noop)
				return
			case to != nil && isBulkOfChanges(r):
				body, _ := io.ReadAll(r.Body)
				body = bytes.ReplaceAll(body, []byte(`"_id":"a"`), []byte(*to))
				r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			}
			direct.ServeHTTP(w, r)
		}))
		defer proxy.Close()
		d, err := opensearch.New(opensearch.Config{URL: proxy.URL, Tables: tables.Default("diverted_" + name)})
		must(t, err)
		h := takeOver(t, d, "first")
		must(t, o.call("PUT", "/diverted_"+name+"-storage/_settings", []byte(`{"index.default_pipeline":"empty"}`), nil))
		if err := h.apply(10, put(10, "a", `{"n":1}`)); err == nil || !strings.Contains(err.Error(), "sent again") {
			t.Errorf("%s: the commit of a change that no check has covered ended with %v", name, err)
		}
		h = takeOver(t, d, "second")
		must(t, h.apply(10, put(10, "a", `{"n":1}`)))

		to := `"_id":"a"`
		switch name {
		case "id":
			to = `"_id":"b"`
		case "index":
			to += `,"_index":"archived"`
		case "routing":
			other := "b"
			for shardOf(other) == shardOf("a") {
				other += "b"
			}
			to += fmt.Sprintf(`,"routing":%q`, other)
		}
		address.Store(&to)
		err = h.apply(20, del(20, "a"))
		if _, refused := errors.AsType[*sink.RefusedError](err); err == nil || !strings.Contains(err.Error(), saying) || refused != (name == "drop") {
			t.Errorf("%s: the commit has ended with %v", name, err)
		}
		address.Store(nil)
		must(t, takeOver(t, d, "third").apply(20, del(20, "a")))
		sameRows(t, o.read(t, "diverted_"+name).rows, nil)
	}
}
