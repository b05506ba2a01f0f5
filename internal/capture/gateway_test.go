package capture_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/rpc"
)

func TestATransactionOfUnknownLengthCommitsUnderTLS(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Captures: 1, TLS: true})
	dir, err := certs.Open(c.AdminCerts)
	if err != nil {
		t.Fatal(err)
	}
	chunked := io.MultiReader(strings.NewReader(`{"id":"1","put":[{"key":"a","value":"1"}]}`))
	resp, err := rpc.HTTPClient(dir).Post(rpc.BaseURL(c.CaptureAddrs()[0], dir)+"/v1/txn", "application/json", chunked)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK || !strings.HasPrefix(string(body), `{"ts":"`) {
		t.Fatalf("%s: %s", resp.Status, body)
	}
}
