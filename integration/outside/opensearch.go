//go:build integration

package outside

import (
	"context"
	"errors"
	"net/http"
	"os/exec"
	"testing"
)

// OpenSearch is a cluster of one node.
type OpenSearch struct {
	*server
	URL string
}

// StartOpenSearch starts a node for the length of the test.
func StartOpenSearch(t testing.TB) *OpenSearch {
	addr, port := address(t)
	o := &OpenSearch{server: newServer(t), URL: "http://" + addr}
	o.command = func() *exec.Cmd {
		return Java("opensearch", "Launcher", "path.home="+o.dir, "path.repo="+o.dir, "node.name=test", "network.host=127.0.0.1",
			"http.port="+port, "transport.port=0", "discovery.type=single-node",
			// The serial collector leaves garbage until the heap is full. OpenSearch would count that, and refuse every request just before.
			"indices.breaker.total.use_real_memory=false",
			"http.type=netty4", "transport.type=netty4", "cluster.routing.allocation.disk.threshold_enabled=false")
	}
	o.ready = answers(o.URL + "/_cluster/health?wait_for_status=yellow&timeout=1s")
	o.Start()
	return o
}

// answers returns a check that a URL answers with 200.
func answers(url string) func(context.Context) error {
	return func(ctx context.Context) error {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return err
		}
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status)
		}
		return nil
	}
}
