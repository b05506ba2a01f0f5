//go:build integration

package integration

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

// One erased row among thousands is far too few for OpenSearch to merge their segment unasked.
func TestTheManualsStepsEraseARowFromOpenSearchsSegments(t *testing.T) {
	t.Parallel()
	o, l := startOpenSearch(t), startLab(t)
	sync := func(rows map[string]string) {
		must(t, l.commit(t.Context(), rows))
		l.searchUntil(t, o, "drivers: {prefix: driver/, columns: {name: text}}", l.now(t)).expectExit(t, 0, "")
		must(t, o.call("POST", "/drivers-storage/_flush", nil, nil), o.call("POST", "/drivers-storage/_refresh", nil, nil))
	}
	rows := map[string]string{"driver/erased": `{"name":"zebulon"}`}
	for i := range 3000 {
		rows[fmt.Sprint("driver/", i)] = `{"name":"other"}`
	}
	sync(rows)
	must(t, o.call("POST", "/drivers-storage/_forcemerge?max_num_segments=1", nil, nil)) // Small segments would merge by themselves.
	sync(map[string]string{"driver/erased": ""})
	listed := func() bool {
		var answer json.RawMessage
		must(t, o.call("POST", "/drivers/_search", []byte(`{"size":0,"aggs":{"names":{"terms":{"field":"name.keyword","min_doc_count":0}}}}`), &answer))
		return strings.Contains(string(answer), "zebulon")
	}

	page, err := os.ReadFile("../docs/sinks/opensearch.md")
	must(t, err)
	_, steps, _ := strings.Cut(string(page), "## Erase replaced documents")
	steps, _, _ = strings.Cut(strings.ReplaceAll(steps, "loads", "drivers"), "\n## ")
	for began := time.Now(); listed(); time.Sleep(5 * time.Second) {
		if time.Since(began) > 3*time.Minute {
			t.Fatal("an aggregation still lists the erased name")
		}
		for _, request := range regexp.MustCompile(`(?m)^(PUT|POST) (\S+)\n(\{.*)?`).FindAllStringSubmatch(steps, -1) {
			must(t, o.call(request[1], request[2], []byte(request[3]), nil))
		}
	}
}
