package iceberg

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	parquetgo "github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// loadedTable has one row, and retains nothing.
func loadedTable(t *testing.T) (*fakeCatalog, *hand, *snapshot) {
	t.Parallel()
	c := startCatalog(t)
	h := c.hand(t, 0, 1)
	h.d.cfg.Retain = time.Nanosecond
	must(t, h.open(), h.apply(1, put(1, "a", "1")))
	h.close()
	return c, h, c.table().current()
}

// churn commits until all earlier files have been merged, expired and swept.
func (h *hand) churn() {
	must(h.t, h.open())
	for range 2 * fanIn {
		ts := h.progress.Checkpoint + 1
		must(h.t, h.apply(ts, put(ts, "a", "2")))
		h.background.Wait()
	}
	h.close()
}

func addTag(t *loaded, id int64) {
	t.Metadata.Refs["january"] = ref{Snapshot: id, Type: "tag"}
	store(t)
}

func (c *fakeCatalog) expectTag(t *testing.T, id int64) {
	t.Helper()
	tags := c.table().Metadata.tags()
	if len(tags) != 1 || tags[0].Snapshot != id {
		t.Fatalf("the tags are %v", tags)
	}
	expect(t, &tags[0].state, map[string]string{"a": "1"})
}

func TestASweepLeavesAnotherTablesFilesInItsLocation(t *testing.T) {
	c, _, kept := loadedTable(t)
	files := c.files(t, "kv/*data/*")
	unstamped := path.Dir(files[0]) + "/01234567-0000-8fee-8123-000000000001-0.parquet"
	must(t, os.WriteFile(unstamped, nil, 0o600))
	c.change(func() { delete(c.tables, "kv") })
	h := c.hand(t, 0, 1)
	h.session.Name, h.d.cfg.Retain = "second", -2*metadataLife
	h.churn()
	for _, file := range append(files, unstamped) {
		_, err := os.Stat(file)
		must(t, err)
	}
	expect(t, kept, map[string]string{"a": "1"})
	if left := c.files(t, "kv/metadata/00001-*"); len(left) != 1 {
		t.Errorf("the first metadata files are %q, want only the other table's", left)
	}
}

func TestASweepRemovesUnstampedFilesThatItsRecordsHaveListed(t *testing.T) {
	c, h, _ := loadedTable(t)
	must(t, h.open())
	h.background.Wait()
	const name = "01234567-0000-8fee-8123-000000000001"
	old := record{Number: 1, Partitions: map[uint32]partition{0: {Shares: map[string]share{"kv": {Runs: []run{{Name: name}}}}}}}
	data, err := old.encode()
	log := h.writer.progress
	must(t, err, log.Remove(t.Context(), h.log.Path(1)), log.Write(t.Context(), h.log.Path(1), data), h.tables[0].Write(t.Context(), dataDirectory+name+"-0.parquet", nil))
	h.churn()
	if left := c.files(t, "kv/data/"+name+"*"); len(left) > 0 {
		t.Errorf("%q is left", left)
	}
}

func TestATagOfTheProgressKeepsItsRecord(t *testing.T) {
	c, h, first := loadedTable(t)
	c.change(func() { addTag(c.tables["test_progress"], first.ID) })
	h.churn()
	if len(c.files(t, fmt.Sprintf("test_progress/data/%020d.parquet", first.commit()))) != 1 {
		t.Error("the tag's file is gone")
	}
}

func TestATagThatRacesWithItsExpiryIsPutBack(t *testing.T) {
	for _, dies := range []bool{false, true} {
		t.Run(fmt.Sprint("dies=", dies), func(t *testing.T) {
			c, h, first := loadedTable(t)
			c.change(func() {
				c.beforeExpiry = func(table *loaded, id int64) {
					if id == first.ID && table == c.tables["kv"] {
						addTag(table, id)
						c.fails = func() bool { return dies }
					}
				}
			})
			for range h.d.cfg.MaxSnapshots + 1 {
				if err := h.open(); !dies {
					must(t, err)
				}
			}
			if !dies {
				c.expectTag(t, first.ID)
			}
			c.change(func() { c.fails = func() bool { return false } })
			h.churn()
			c.expectTag(t, first.ID)
		})
	}
}

func TestATagLeavesTheHistoryOnceItsSuccessorHasExpired(t *testing.T) {
	c, h, first := loadedTable(t)
	c.change(func() {
		c.keepsGaps = true
		addTag(c.tables["kv"], first.ID)
	})
	h.churn()
	if c.expectTag(t, first.ID); slices.Contains(c.table().Metadata.SnapshotLog, logEntry{first.ID}) {
		t.Error("time travel would find the tag's rows")
	}
}

func TestANewTableDoesNotGoOnFromAnEarlierOnesLog(t *testing.T) {
	c, h, _ := loadedTable(t)
	c.change(func() { clear(c.tables) })
	for range 2 {
		if err := h.open(); !isFatal(err) || !strings.Contains(err.Error(), "use a new --name") {
			t.Fatalf("got %v", err)
		}
	}
	h.session.Name = "second"
	must(t, h.open(), h.apply(1, put(1, "b", "1")))
	expect(t, c.table().current(), map[string]string{"b": "1"})
}

func TestFilesThatARollbackHasCostAreNotPublished(t *testing.T) {
	c, h, first := loadedTable(t)
	h.d.cfg.Retain = time.Hour
	before := c.files(t, "kv/data/*")
	must(t, h.open(), h.apply(2, put(2, "b", "1")))
	c.change(func() {
		m := &c.tables["kv"].Metadata
		m.CurrentSnapshot, m.Refs[mainBranch] = first.ID, ref{Snapshot: first.ID}
	})
	must(t, os.Remove(slices.DeleteFunc(c.files(t, "kv/data/*"), func(file string) bool { return slices.Contains(before, file) })[0]))
	if err := h.apply(3); !isFatal(err) || !strings.Contains(err.Error(), "it is missing") {
		t.Errorf("got %v", err)
	}
}

func TestAMetadataFileThatARaceHasCostIsWrittenAgain(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	h := c.hand(t, 0, 2)
	must(t, c.hand(t, 1, 2).open(), h.open())
	c.change(func() {
		c.fails = func() bool {
			if kv := c.tables["kv"]; kv.Metadata.Properties[rewriteProperty] == "" {
				_ = os.Remove(strings.TrimPrefix(kv.MetadataLocation, "file://"))
			}
			return false
		}
	})
	must(t, h.apply(1))
	_, err := os.Stat(strings.TrimPrefix(c.table().MetadataLocation, "file://"))
	must(t, err)
}

func TestACatalogIsNotLeftToDeleteMetadataThatItsBackupNeeds(t *testing.T) {
	c, h, _ := loadedTable(t)
	c.change(func() { c.tables["kv"].Metadata.Properties[pruneProperty] = "true" })
	h.churn()
	if c.table().Metadata.Properties[pruneProperty] != "false" || len(c.files(t, "kv/metadata/00001-*")) != 1 {
		t.Error("the first metadata file is gone, or the catalog may delete it")
	}
}

func TestAStrayKeyThatIsDeletedBeforeTheCommitIsNotRefused(t *testing.T) {
	t.Parallel()
	h := startCatalog(t).hand(t, 0, 1)
	set, err := tables.Parse([]byte(`tables: {kv: {pattern: "k/{id}"}}`))
	h.d.cfg.Tables, h.session.Refuse = set, refuseAll
	must(t, err, h.open(), h.apply(2, put(1, "k/1/note", "{}"), put(2, "k/1/note", "")))
	if h.apply(3, put(3, "k/1/note", "{}")) == nil {
		t.Error("one that stays has been passed over")
	}
}

func TestARecordHasNoPageIndex(t *testing.T) {
	data, err := record{Number: 1, Partitions: map[uint32]partition{0: {}}}.encode()
	must(t, err)
	file, err := parquetgo.OpenFile(bytes.NewReader(data), int64(len(data)))
	if must(t, err); len(file.ColumnIndexes()) > 0 {
		t.Error("readers would skip its pages by false bounds")
	}
}
