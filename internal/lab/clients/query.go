package clients

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// errConflict marks a request that control has said it cannot carry out.
var errConflict = errors.New("refused")

// A tooOldError is a refusal of a timestamp, with the horizon that it named.
type tooOldError struct {
	error
	horizon history.TS
}

// adminTimeout is short, so that one silent node does not idle a client for long.
const adminTimeout = 5 * time.Second

func feedQuery(r history.Request) url.Values {
	q := url.Values{}
	setIf := func(present bool, name string, value any) {
		if present {
			q.Add(name, fmt.Sprint(value))
		}
	}
	setKey := func(name string, key history.Key) {
		if utf8.ValidString(string(key)) {
			setIf(key != "", name, string(key))
		} else {
			q.Add(name+"_base64", base64.StdEncoding.EncodeToString([]byte(key)))
		}
	}
	switch {
	case r.Prefixes[0] != "":
		for _, prefix := range r.Prefixes {
			setKey("prefix", prefix)
		}
	case r.Span == history.Prefix(r.Start):
		setKey("prefix", r.Start)
	default:
		setKey("start", r.Start)
		setKey("end", r.End)
	}
	setIf(r.Partitions != 0, "partition", fmt.Sprintf("%d/%d", r.Partition, r.Partitions))
	setIf(r.Resume != 0, "from", r.Resume)
	setIf(r.History != "", "history", r.History)
	setIf(r.Until != 0, "until", r.Until)
	setIf(r.ByKey, "order", "key")
	setIf(r.Before, "before", true)
	setIf(r.Snapshot, "snapshot", true)
	setIf(r.Consumer != "", "consumer", r.Consumer)
	return q
}

// ask makes a GET, or a POST if there is a body, and fails unless the answer is
// 200. An answer that no good request should get is recorded as well.
func (w *Workload) ask(ctx context.Context, node, path string, body map[string]any, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	method, payload := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		payload, _ = json.Marshal(body) // Strings, bytes and booleans cannot fail.
	}
	req, err := http.NewRequestWithContext(ctx, method, "http://"+node+path, bytes.NewReader(payload))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := w.web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	switch {
	case err != nil:
		return err
	case resp.StatusCode == http.StatusOK && reply == nil:
		return nil
	case resp.StatusCode == http.StatusOK:
		return json.Unmarshal(text, reply)
	}
	err = fmt.Errorf("%s %.200s %.200s: %s: %.300s", node, path, payload, resp.Status, text)
	if !slices.Contains([]int{http.StatusConflict, http.StatusGone, http.StatusServiceUnavailable}, resp.StatusCode) {
		w.Expect("a good request gets a documented answer", err)
	}
	if resp.StatusCode == http.StatusConflict {
		return fmt.Errorf("%w: %w", errConflict, err)
	}
	if resp.StatusCode == http.StatusGone {
		var refusal struct{ Error line }
		if json.Unmarshal(text, &refusal) != nil || refusal.Error.Horizon == 0 {
			w.Expect("a 410 names the horizon", err)
		}
		return tooOldError{err, refusal.Error.Horizon}
	}
	return err
}
