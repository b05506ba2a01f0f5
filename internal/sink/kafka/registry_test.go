package kafka

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestAnEarlierReleasesAvroTopicNeedsItsSubject(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/subjects/kept-value/") {
			w.WriteHeader(http.StatusNotFound)
		}
		_, _ = w.Write([]byte(`{}`))
	}))
	defer server.Close()
	registry, err := sr.NewClient(sr.URLs(server.URL))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name, id string
		refused  bool
	}{{"kept", "first", false}, {"lost", "first", true}, {"lost", "made anew", false}} {
		var p progressRecord
		p.Tables, p.TopicIDs, p.Since = map[string]string{c.name: "loaded"}, map[string]string{c.name: "first"}, map[string]client.Timestamp{c.name: 1}
		w := &writer{
			Destination: &Destination{cfg: Config{Registry: registry}}, format: &avroFormat{},
			topics: []*topic{{name: c.name, id: c.id, table: &tables.Table{Name: c.name}}},
		}
		if err := w.checkSchemas(t.Context(), p); (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "lost or replaced") {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}

func TestAWholeSinkReadsFewSchemasAndEachInItsTurn(t *testing.T) {
	t.Parallel()
	const count, seconds = 32, 60
	for _, partitions := range []uint32{1, 8} {
		w := &writer{session: sink.Session{Partition: client.Partition{Of: partitions}}, schemas: map[string][]usedSchema{}}
		f := &avroFormat{schemas: slices.Repeat([]usedSchema{{1, "a"}}, count), unconfirmed: slices.Repeat([]bool{true}, count), seen: make([]time.Time, count)}
		for i := range count {
			w.topics = append(w.topics, &topic{table: &tables.Table{Position: i}})
		}
		began := time.Now()
		if due := w.dueSchemas(f, began); len(due) != count {
			t.Errorf("only %d schemas are read before their first records", len(due))
		}
		w.schemas[""] = f.schemas[:1]
		var reads uint32
		for commit := range 10 * seconds {
			now := began.Add(time.Duration(commit) * 100 * time.Millisecond)
			for _, topic := range w.dueSchemas(f, now) {
				f.seen[topic.table.Position], reads = now, reads+partitions
			}
		}
		if oldest := slices.MinFunc(f.seen, time.Time.Compare); reads > 12*seconds || oldest.Before(began.Add(seconds/2*time.Second)) {
			t.Errorf("%d partitions read %d schemas, and one last after %s", partitions, reads, oldest.Sub(began))
		}
	}
}

func TestNoRecordIsCommittedAfterTheRegistryHasGivenItsIDAway(t *testing.T) {
	t.Parallel()
	const count = 32
	for _, c := range []struct {
		title      string
		partitions uint32
		lostFrom   int  // The first id that is another schema's afterwards.
		late       bool // Whether the last table's schema is registered only then.
	}{{"replaced", 2, 1, false}, {"set back", 1, count - 1, false}, {"replaced before a new schema", 2, 1, true}} {
		w := &writer{Destination: &Destination{}, session: sink.Session{Partition: client.Partition{Of: c.partitions}}}
		f := &avroFormat{unconfirmed: make([]bool, count), seen: make([]time.Time, count)}
		for i := range count {
			w.topics = append(w.topics, &topic{table: &tables.Table{Name: "t" + strconv.Itoa(i), Position: i}})
			f.schemas = append(f.schemas, usedSchema{i + 1, shapeOf(avroSchema(w.topics[i])).digest()})
		}
		var lost atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			id, _ := strconv.Atoi(path.Base(r.URL.Path))
			if lost.Load() && id >= c.lostFrom && (id < count || !c.late) {
				id = id%count + 1
			}
			_ = json.NewEncoder(out).Encode(sr.Schema{Schema: avroSchema(w.topics[id-1])})
		}))
		defer server.Close()
		var err error
		if w.cfg.Registry, err = sr.NewClient(sr.URLs(server.URL)); err != nil {
			t.Fatal(err)
		}
		all := slices.Clone(f.schemas)
		if w.format, w.schemas = f, map[string][]usedSchema{"": all}; c.late {
			f.schemas[count-1] = usedSchema{}
		}
		commit := func() error {
			f.unconfirmed[count-2] = true
			for i := range f.seen {
				f.seen[i] = time.Now().Add(time.Hour) // No schema's turn has come.
			}
			return w.stillHasSchemas(t.Context())
		}
		if err := commit(); err != nil {
			t.Fatal(err)
		}
		lost.Store(true)
		if f.schemas = all; commit() == nil {
			t.Errorf("%s: a record would be committed under another schema's id", c.title)
		}
	}
}

func TestARequestOverTheRegistrysQuotaIsRepeated(t *testing.T) {
	t.Parallel()
	var refused atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); !refused.Swap(true) {
			w.WriteHeader(http.StatusTooManyRequests)
		} else if strings.Contains(string(body), "whole") {
			_, _ = w.Write([]byte(`{"id":7}`))
		}
	}))
	defer server.Close()
	registry, err := sr.NewClient(sr.URLs(server.URL), sr.HTTPClient(RegistryClient(server.Client().Transport)))
	if err != nil {
		t.Fatal(err)
	}
	if id, err := registry.RegisterSchema(t.Context(), "loads-value", sr.Schema{Schema: "whole"}, -1, -1); id != 7 || err != nil {
		t.Errorf("it gave %d, %v", id, err)
	}
}

func TestALostRaceForASubjectIsNoIncompatibility(t *testing.T) {
	var raced atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !raced.Swap(true) {
			w.WriteHeader(http.StatusConflict)
		}
		_, _ = w.Write([]byte(`{"id":7}`))
	}))
	defer server.Close()
	registry, err := sr.NewClient(sr.URLs(server.URL))
	if err != nil {
		t.Fatal(err)
	}
	w, f := &writer{Destination: &Destination{cfg: Config{Registry: registry}}}, &avroFormat{schemas: make([]usedSchema, 1), checked: map[usedSchema]bool{}}
	if err := w.registerSchema(t.Context(), f, &topic{name: "loads", table: &tables.Table{Name: "loads"}}, nil); err != nil || f.schemas[0].ID != 7 {
		t.Errorf("it gave %v, and the schema %v", err, f.schemas[0])
	}
}
