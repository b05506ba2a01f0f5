//go:build integration

package sinks

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/integration/outside"
)

const phone = `\"555\"`

// compacted returns each key's last record.
func compacted(records []*kgo.Record) map[string]*kgo.Record {
	last := map[string]*kgo.Record{}
	for _, r := range records {
		last[string(r.Key)] = r
	}
	return last
}

func (r *reloadTrial) runUntilDone(flags ...string) {
	p := r.sink(flags...)
	r.awaitDone()
	p.kill()
	r.sink("--until", r.now(r.t).Add(time.Second).String()).exits(0, "")
}

func TestATopicIsNotSentWhatNewRulesWithhold(t *testing.T) {
	t.Parallel()
	l, k := startLab(t), outside.StartKafka(t)
	begin := func(t *testing.T, name string, with rule) *reloadTrial {
		t.Parallel()
		r := newReloadTrial(t, l, name, 100, "kafka", "--brokers", k.Addr, "--debezium", "--debezium-schemas=false", "--topic-partitions=1")
		r.declare(with)
		r.sink("--until", l.now(t).String()).exits(0, "")
		return r
	}
	t.Run("InPreviousValues", func(t *testing.T) {
		r := begin(t, "swept", noRules)
		l.commit(t, r.key(50), "")
		r.declare(largeOmits)
		r.order(0, "reload", "--tables", r.file)
		r.sink("--resend", "swept_invoices").exits(1, "start the sink without --resend")
		text, err := os.ReadFile(r.file)
		must(t, err, os.WriteFile(r.file, bytes.Replace(text, []byte("amount: bigint"), []byte("amount: bigint, id: bigint"), 1), 0o600))
		r.sink().exits(1, "make the two edits one after the other")
		r.declare(largeOmits)
		r.runUntilDone()
		var sum int64
		for key, last := range compacted(consume(t, k, "swept_invoices")) {
			if bytes.Contains(last.Value, []byte(phone)) {
				t.Fatalf("compaction keeps %s for %s", last.Value, key)
			}
			for _, h := range last.Headers {
				hash, _ := strconv.ParseInt(string(h.Value), 10, 64)
				sum += hash
			}
		}
		var progress struct {
			Hashes map[string]int64 `json:"row_hashes"`
		}
		all := consume(t, k, "swept.progress.swept.0")
		if must(t, json.Unmarshal(all[len(all)-1].Value, &progress)); progress.Hashes["swept_invoices"] != sum {
			t.Errorf("the rows' hashes add up to %d, and the progress has %v", sum, progress.Hashes)
		}
	})
	t.Run("InANewTopic", func(t *testing.T) {
		r := begin(t, "anew", noRules)
		deleteTopics(t, k, "anew_invoices")
		r.declare(largeOmits)
		r.order(0, "reload", "--tables", r.file)
		r.runUntilDone()
		records := consume(t, k, "anew_invoices")
		for _, record := range records {
			if bytes.Contains(record.Value, []byte(phone)) || len(records) != 70 {
				t.Fatalf("the new topic has %d records, such as %s", len(records), record.Value)
			}
		}
	})
	t.Run("InTheDeleteOfARowThatHasLeftTheFilter", func(t *testing.T) {
		r := begin(t, "left", smallOnly)
		l.commit(t, r.key(5), invoiceOf(99))
		r.sink("--until", l.now(t).String()).exits(0, "")
		last := compacted(consume(t, k, "left_invoices"))[`{"key":"`+r.key(5)+`"}`]
		if !bytes.Contains(last.Value, []byte(`"op":"d"`)) || bytes.Contains(last.Value, []byte(phone)) {
			t.Errorf("compaction keeps %s", last.Value)
		}
	})
}

func TestAReloadPostsNoPreviousValueOfATableThatWasNeverLoaded(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var posted strings.Builder
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		_, _ = io.Copy(&posted, r.Body)
	}))
	t.Cleanup(endpoint.Close)
	r := newReloadTrial(t, startLab(t), "bare", 100, "webhook", "--to", endpoint.URL, "--outbox", t.TempDir(), "--before", "--snapshot=false")
	r.declare(noRules)
	r.sink("--until", r.now(t).String()).exits(0, "")
	r.declare(largeOmits)
	r.order(0, "reload", "--tables", r.file)
	r.runUntilDone()
	mu.Lock()
	defer mu.Unlock()
	if text := posted.String(); strings.Contains(text, `"before"`) || strings.Count(text, "amount") != 70 {
		t.Errorf("the endpoint has been sent %.2000s", text)
	}
}
