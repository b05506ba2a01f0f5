package opensearch

import (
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
