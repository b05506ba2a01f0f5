//go:build integration

package docs_test

import (
	"os"
	"path/filepath"
	"strings"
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

// The tutorial brings store1 back so that store2 can hear from it. Here it then dies again, before the audit and the sinks.
func TestTheTutorialsAuditAndSinksWorkWithAStoreDown(t *testing.T) {
	page := read(t, "tutorial.md")
	for at, with := range map[string]string{
		"$ rangefeed store --data cluster/store1 ": "$ echo $$ > store1.pid; exec rangefeed store --data cluster/store1 ",
		"\n## Audit\n": "\n```console\n" +
			"$ until rangefeed status > status.txt && ! grep -q 'RESTARTED STORE' status.txt; do sleep 0.1; done\n" +
			"$ kill -9 $(cat store1.pid)\n```\n",
	} {
		if strings.Count(page, at) != 1 {
			t.Fatalf("the tutorial must have %q once", at)
		}
		page = strings.Replace(page, at, with, 1)
	}
	follow(t, page, startOutsideSystems(t))
}
