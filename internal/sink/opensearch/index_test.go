package opensearch

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestIndexThatCouldNotBeRefreshedIsNotTakenToHaveNothingNew(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/_refresh") {
			fmt.Fprint(w, `{"_shards":{"total":2,"successful":1,"failed":1}}`)
		} else {
			fmt.Fprint(w, `{"hits":{"hits":[]}}`)
		}
	}))
	defer server.Close()
	d, err := New(Config{URL: server.URL, Tables: tables.Default("kv")})
	if err != nil {
		t.Fatal(err)
	}
	if err := (&writer{d: d}).Held(t.Context(), client.Partition{Of: 1}, 1, 2, false, nil); err == nil || !strings.Contains(err.Error(), "refreshed") {
		t.Errorf("the search ended with %v", err)
	}
}

// OpenSearch builds each answer in its heap before it sends any of it.
func TestLargeDocumentsAreAskedForAFewAtATime(t *testing.T) {
	const documents, documentBytes = 40, 1 << 20
	source := fmt.Sprintf(`"_source":{"key":"k","ts":"2","value_text":%q}`, strings.Repeat("x", documentBytes))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			IDs    []string
			Source any `json:"_source"`
		}
		_ = json.NewDecoder(r.Body).Decode(&request) // Some have no body.
		list := func(item string, n int) string { return strings.TrimSuffix(strings.Repeat(item+",", n), ",") }
		switch {
		case strings.HasSuffix(r.URL.Path, "/_search") && request.Source == nil, len(request.IDs)*documentBytes > 16<<20:
			http.Error(w, "out of memory", http.StatusInternalServerError)
		case strings.HasSuffix(r.URL.Path, "/_search"):
			fmt.Fprintf(w, `{"hits":{"hits":[%s]}}`, list(`{"_id":"k"}`, documents))
		default:
			fmt.Fprintf(w, `{"docs":[%s]}`, list(`{"found":true,`+source+`}`, len(request.IDs)))
		}
	}))
	defer server.Close()
	d, err := New(Config{URL: server.URL, Tables: tables.Default("kv")})
	if err != nil {
		t.Fatal(err)
	}
	var read int
	err = (&writer{d: d}).Held(t.Context(), client.Partition{Of: 1}, 1, 2, true, func(c client.Change) error {
		read += len(c.Value)
		return nil
	})
	if err != nil || read != documents*documentBytes {
		t.Errorf("%d bytes were read: %v", read, err)
	}
}
