package released

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/node"
)

func TestABackupFromBeforeBirthTimesIsRestoredUnderANewIDOnceItIsMarked(t *testing.T) {
	t.Parallel()
	s := layOut(t, "testdata/ee6a5eae.tar.gz")
	check(t, os.WriteFile(filepath.Join(s.Controls[0].Dir, node.CopiedFile), nil, 0o600))
	s.start()
	var restored client.Restore
	check(t, json.Unmarshal([]byte(s.rangefeed("restore", "--copied", "--json")), &restored))
	check(t, s.WaitReady(s.step()))
	s.same("the parent is", restored.ParentID, s.parseStatus(s.saved("status.json")).ClusterID)
	s.same("the rows are", s.rangefeed("kv", "scan", "invoice/"), s.saved("rows"))

	all, _ := s.parseFeed(s.saved("feed.ndjson"))
	s.rangefeed("sink", "parquet", "--name", "warehouse", "--prefix", "invoice/", "--to", filepath.Join(s.Dir, "warehouse"),
		"--until", s.status().Now, "--accept-loss", restored.Losses[0].ID)
	s.same("the sink has written", s.warehouse(), all)
}
