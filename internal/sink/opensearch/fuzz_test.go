package opensearch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// soundReplies are those of an index with one shard. A request gets the first whose part is in its URL.
var soundReplies = []struct{ part, body string }{
	{"items.*._id", `{"items":[{"index":{"status":409,"_index":"kv-storage","_id":"k"}}]}`},
	{"_bulk", `{"items":[{"index":{"status":201,"_seq_no":1,"_primary_term":1}}]}`}, // The marker.
	{"_source_includes=ts", `{"docs":[{"found":true,"_version":9,"_seq_no":1,"_primary_term":1,"_source":{"ts":"9"}}]}`},
	{"_mget", `{"docs":[{"found":true,"_source":{"key":"k","ts":"2","value":{"a":1}}}]}`},
	{"?require_alias", `{"_seq_no":2,"_primary_term":1}`},
	{"/_doc/", ""}, // The progress.
	{"/_settings/", `{"kv-storage":{"settings":{"index.uuid":"u","index.number_of_shards":"1"}}}`},
	{"/_settings?preserve_existing", `{"acknowledged":true}`},
	{"/_stats/", `{"indices":{"kv-storage":{"shards":{"0":[{"routing":{"state":"STARTED","primary":true,"node":"n"},` +
		`"commit":{"user_data":{"history_uuid":"h"}},"seq_no":{"max_seq_no":5,"global_checkpoint":5}}]}}}}`},
	{"_search_shards", `{"shards":[[{"state":"STARTED","primary":true,"node":"n","shard":0}]]}`},
	{"/_search?", `{"_scroll_id":"s","hits":{"hits":[{"_id":"k","_source":{"key":"k","ts":"2"}}]}}`},
	{"/_search/scroll", `{"_scroll_id":"s","hits":{"hits":[]}}`},
	{"/_refresh", `{"_shards":{"failed":0}}`},
	{"/_mapping", `{"kv-storage":{"mappings":{"_meta":{"rangefeed_sink":"search","rangefeed_declared":true},"dynamic_templates":[{"` + untypedTemplate + `string":{}}],` +
		`"properties":{"@words":{"type":"text"},"value":{"properties":{"a":{"type":"double"}}}}}}}`},
	{"/_cluster/settings", `{"persistent":{"` + partialResults + `":"false"}}`},
	{"/_aliases", `{"acknowledged":true}`},
	{"/_alias", `{"kv-storage":{"aliases":{"kv":{"filter":` + aliasFilter + `}}}}`},
}

type replier func(*http.Request) (*http.Response, error)

func (r replier) RoundTrip(req *http.Request) (*http.Response, error) { return r(req) }

// One kind of reply is replaced, and the sink goes through a start, a change, a commit and a search.
func FuzzNoReplyOfOpenSearchCrashesOrHangsTheSink(f *testing.F) {
	const maxRequests = 200 // A scroll may never end.
	set := tables.Default("kv")
	stored := progressRecord{Indexes: map[string]string{"kv": "u/"}, Shards: map[string][]shard{"kv": {{History: "h", Safe: 5}}}}
	stored.Version, stored.Schema = sink.ProgressVersion, sink.SchemaOf(set, func(t *tables.Table) string { return t.Index })
	progress, _ := json.Marshal(object{"_seq_no": 1, "_primary_term": 1, "_source": progressDocument{stored}})
	sound := func(kind int) []byte {
		if soundReplies[kind].body == "" {
			return progress
		}
		return []byte(soundReplies[kind].body)
	}
	for kind := range soundReplies {
		f.Add(uint8(kind), uint16(http.StatusOK), sound(kind))
	}
	for _, shards := range []string{`"-1"`, `"999999999999999999"`} {
		settings := slices.IndexFunc(soundReplies, func(r struct{ part, body string }) bool { return r.part == "/_settings/" })
		f.Add(uint8(settings), uint16(http.StatusOK), bytes.Replace(sound(settings), []byte(`"1"`), []byte(shards), 1))
	}
	f.Fuzz(func(t *testing.T, replaced uint8, code uint16, body []byte) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			d, err := New(Config{URL: "http://search", Tables: set})
			if err != nil {
				t.Fatal(err)
			}
			var requests atomic.Int64
			d.http.Transport = replier(func(req *http.Request) (*http.Response, error) {
				for kind, reply := range soundReplies {
					switch {
					case !strings.Contains(req.URL.String(), reply.part):
					case requests.Add(1) > maxRequests:
						return nil, errors.New("too many requests")
					case kind == int(replaced):
						return &http.Response{StatusCode: int(code), Body: io.NopCloser(bytes.NewReader(body))}, nil
					default:
						return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(sound(kind)))}, nil
					}
				}
				return nil, errors.New("no reply is known")
			})
			all := client.Partition{Of: 1}
			opened, p, err := d.Open(ctx, sink.Session{
				Name: "search", Partition: all, Admit: func(sink.Progress) error { return nil }, Refuse: func(client.Change, error) error { return nil },
			})
			if err == nil {
				w := opened.(*writer)
				defer w.Close()
				err = errors.Join(w.Commit(ctx, p), w.Write(ctx, []client.Change{{TS: 3, Key: []byte("k"), Value: []byte(`{"a":1e-99999999}`)}}), w.Commit(ctx, p),
					w.Held(ctx, all, 1, 2, true, func(client.Change) error { return nil }))
			}
			unchanged := int(replaced) >= len(soundReplies) || code == http.StatusOK && bytes.Equal(body, sound(int(replaced)))
			if ctx.Err() != nil || unchanged && err != nil {
				t.Fatalf("the sink has ended with %v", err)
			}
		})
	})
}
