//go:build integration

package integration

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
)

// These are stories of TestOpenSearch.

// expectCounts checks how many documents each query finds.
func (o openSearchSystem) expectCounts(t *testing.T, alias string, want map[string]int) {
	t.Helper()
	must(t, o.call("POST", "/"+alias+"/_refresh", nil, nil))
	for query, count := range want {
		var found struct{ Count int }
		if must(t, o.call("GET", "/"+alias+"/_count?q="+url.QueryEscape(query), nil, &found)); found.Count != count {
			t.Errorf("%s finds %d documents in %s, want %d", query, found.Count, alias, count)
		}
	}
}

// Each field is a number in some bulks and a string in others. Either type takes both.
func racingBulks(t *testing.T, o openSearchSystem) {
	o.putTemplate(t, "raced", `"mappings":{"properties":{"value":{"type":"object","dynamic":true}},"dynamic_templates":[
		{"a":{"match_mapping_type":"string","mapping":{"type":"text"}}},{"b":{"match":"n*","mapping":{"type":"double"}}}]}`)
	h := takeOver(t, o.destination(t, "raced"), "only")
	const rounds, documents = 10, 40
	for round := range rounds {
		for i := range documents {
			value := fmt.Sprintf(`{"n%d":%s,"pad":%q}`, round, []string{"2", `"2"`, "2.5"}[i%3], strings.Repeat("x ", 5000))
			must(t, h.Write(t.Context(), []client.Change{put(10, fmt.Sprint(round, "/", i), value)}))
		}
		must(t, h.Flush(t.Context()))
	}
	o.expectCounts(t, "raced", map[string]int{"*:*": rounds * documents})
}

func widestTable(t *testing.T, o openSearchSystem) {
	var columns, fields []string
	for i := range 500 {
		columns, fields = append(columns, fmt.Sprintf("c%d: text", i)), append(fields, fmt.Sprintf(`"c%d":"Fresno"`, i))
	}
	h := takeOver(t, o.table(t, o.URL, `wide: {prefix: "", columns: {`+strings.Join(columns, ", ")+`}}`), "only")
	must(t, h.apply(10, put(10, "a", "{"+strings.Join(fields, ",")+"}")))
	o.expectCounts(t, "wide", map[string]int{"c499:Fresno": 1, "Fresno": 1})
	refusesToOpen(t, o.table(t, o.URL, `long: {prefix: "", index: `+strings.Repeat("x", 240)+`}`), "at most 225 bytes")
}

func limitOnRequests(t *testing.T, o openSearchSystem) {
	target, err := url.Parse(o.URL)
	must(t, err)
	for code, setting := range map[int]string{http.StatusRequestEntityTooLarge: "http.max_content_length", http.StatusGatewayTimeout: "timeout of a proxy"} {
		direct, name := httputil.NewSingleHostReverseProxy(target), fmt.Sprint("limited", code)
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength > 20_000 {
				w.WriteHeader(code)
				return
			}
			direct.ServeHTTP(w, r)
		}))
		t.Cleanup(proxy.Close)
		h, want := takeOver(t, o.table(t, proxy.URL, name+`: {prefix: ""}`), "only"), numbered("load/", 0, 200, 1000)
		var changes []client.Change
		for key, value := range want {
			changes = append(changes, put(10, key, value))
		}
		must(t, h.apply(10, changes...))
		sameRows(t, o.read(t, name).rows, want)
		if err := h.apply(20, put(20, "huge", document(1, 30_000))); err == nil || !strings.Contains(err.Error(), `key "huge"`) || !strings.Contains(err.Error(), setting) {
			t.Errorf("after a %d for one document, the sink says %v", code, err)
		}
	}
}
