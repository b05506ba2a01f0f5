//go:build integration

package docs_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func startOutsideSystems(t *testing.T) (env []string) {
	return []string{
		"DB=" + outside.StartPostgres(t).URL, "SEARCH=" + outside.StartOpenSearch(t).URL, "KAFKA=" + outside.StartKafka(t).Addr,
		"PATH=" + filepath.Dir(clustertest.Binary(t)) + ":" + outside.Fetched("python", "bin") + ":" + os.Getenv("PATH"),
	}
}
