package clients

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// maxSilence is how long a connection may bring no byte, not even of a
// heartbeat, before the consumer tries another.
const maxSilence = 3 * time.Second

// maxLinesAhead has room for the largest transactions.
const maxLinesAhead = 4 * maxTxnKeys

// backlogLines is more than ordinary writers put between two checkpoints.
const backlogLines = 256

// readHTTP reads the feed as a user with no library would, and fills in how the
// connection began and ended. arrived may hear of a checkpoint before receive does.
func (w *Workload) readHTTP(ctx context.Context, conn *history.Conn, receive func(history.Event), arrived func(history.TS)) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+conn.Node+"/v1/feed?"+feedQuery(conn.Request).Encode(), nil)
	if err != nil {
		return err
	}
	silence := time.AfterFunc(maxSilence, hangUp)
	defer silence.Stop()
	resp, err := w.web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return refused(resp, conn)
	}
	from, err := strconv.ParseUint(resp.Header.Get("Rangefeed-From"), 10, 64)
	if err != nil {
		conn.Ending = history.Garbled
		return fmt.Errorf("the header Rangefeed-From: %w", err)
	}
	conn.Accepted, conn.From, conn.LastHistory = true, history.TS(from), resp.Header.Get("Rangefeed-History")
	lines := &lineReader{from: bufio.NewReader(watched{resp.Body, silence})}
	defer lines.wait()
	defer hangUp()
	for {
		if w.calm.Load() {
			lines.readAhead(arrived)
		}
		text, err := lines.next()
		if err != nil {
			return err
		}
		var l line
		if err = w.decode(text, &l, len(lines.ahead)); err == nil && conn.Ending != history.Broken {
			err = errors.New("it follows a last line")
		}
		if err == nil {
			err = l.deliver(conn, receive)
		}
		if err != nil {
			conn.Ending = history.Garbled
			return fmt.Errorf("the line %.100q: %w", text, err)
		}
	}
}

// decode has the consumers with a backlog take turns. They share a process with the proxies between the nodes and
// with those that read ahead. Together they would take its cores, and so hold the checkpoint that they are to time.
func (w *Workload) decode(text []byte, l *line, linesAhead int) error {
	if linesAhead > backlogLines {
		w.backlogTurn.Lock()
		defer w.backlogTurn.Unlock()
	}
	return json.Unmarshal(text, l)
}

// A lineReader can read ahead of its caller. Checking a hundred megabytes of JSON takes
// seconds, and the trial must not take that for a hold of the checkpoint.
type lineReader struct {
	from  *bufio.Reader
	ahead chan []byte
	err   error // Why ahead was closed.
}

// readAhead begins to, unless it has begun, and tells arrived of each checkpoint as it comes.
func (r *lineReader) readAhead(arrived func(history.TS)) {
	if r.ahead != nil {
		return
	}
	r.ahead = make(chan []byte, maxLinesAhead)
	go func() {
		defer close(r.ahead)
		for {
			var text []byte
			if text, r.err = r.from.ReadBytes('\n'); r.err != nil {
				return
			}
			var l line
			if bytes.HasPrefix(text, []byte(`{"type":"checkpoint"`)) && json.Unmarshal(text, &l) == nil {
				arrived(l.TS)
			}
			r.ahead <- text
		}
	}()
}

func (r *lineReader) next() ([]byte, error) {
	if r.ahead == nil {
		return r.from.ReadBytes('\n')
	}
	if text, ok := <-r.ahead; ok {
		return text, nil
	}
	return nil, r.err
}

// wait follows the end of the connection.
func (r *lineReader) wait() {
	for open := r.ahead != nil; open; {
		_, open = <-r.ahead
	}
}

// watched runs a timer during each read.
type watched struct {
	io.Reader
	silence *time.Timer
}

func (w watched) Read(p []byte) (int, error) {
	w.silence.Reset(maxSilence)
	defer w.silence.Stop()
	return w.Reader.Read(p)
}

func refused(resp *http.Response, conn *history.Conn) error {
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		return err
	}
	var body struct{ Error line }
	switch bad := json.Unmarshal(text, &body) != nil || body.Error.Code == ""; {
	case bad:
		conn.Ending = history.Garbled
	case resp.StatusCode == http.StatusGone && body.Error.Code == "resume_too_old":
		conn.Ending, conn.Horizon = history.TooOld, body.Error.Horizon
	case resp.StatusCode == http.StatusConflict && body.Error.Code == "history_diverged":
		conn.Ending = history.Diverged
	case resp.StatusCode != http.StatusServiceUnavailable:
		conn.Ending = history.Rejected
	}
	return fmt.Errorf("%s: %s", resp.Status, text)
}

// A line is any event, or the inside of an error.
type line struct {
	Type, Op, Digest, Code string
	History                string
	TS                     history.TS `json:",string"`
	Horizon                history.TS `json:",string"`
	Count                  *uint64
	Time                   time.Time

	Key, Value, Before *string
	KeyBase64          []byte `json:"key_base64"`
	ValueBase64        []byte `json:"value_base64"`
	BeforeBase64       []byte `json:"before_base64"`
}

func (l *line) deliver(conn *history.Conn, receive func(history.Event)) error {
	key, keyErr := either(l.Key, l.KeyBase64)
	value, valueErr := either(l.Value, l.ValueBase64)
	before, beforeErr := either(l.Before, l.BeforeBase64)
	if err := errors.Join(keyErr, valueErr, beforeErr); err != nil {
		return err
	}
	switch l.Type {
	case "change":
		if l.Op != "put" && l.Op != "delete" || (l.Op == "put") != (value != nil) {
			return errors.New("a change must be a put with a value or a delete without")
		}
		receive(changeEvent(l.TS, key, value, before))
	case "row":
		if value == nil {
			return errors.New("a row must have a value")
		}
		receive(history.Event{Type: history.Row, Key: history.Key(key), Value: history.ValueOf(value)})
	case "checkpoint":
		digest, err := strconv.ParseUint(l.Digest, 16, 64)
		if err != nil || len(l.Digest) != 16 || l.Count == nil || l.History == "" {
			return errors.New("a checkpoint must have a history, a count and a digest of 16 hex digits")
		}
		if l.Time.UnixMilli() != int64(l.TS>>logicalBits) {
			return errors.New("a checkpoint's time must be its timestamp's")
		}
		conn.LastHistory = l.History
		receive(history.Event{Type: history.Checkpoint, TS: l.TS, Count: *l.Count, Digest: digest})
	case "end":
		conn.Ending = history.Ended
	case "error":
		switch l.Code {
		case "resume_too_old":
			conn.Ending, conn.Horizon = history.TooOld, l.Horizon
		case "history_diverged":
			conn.Ending = history.Diverged
		}
	}
	return nil
}

// changeEvent takes a nil value for a delete, and a nil before for none.
func changeEvent(ts history.TS, key, value, before []byte) history.Event {
	e := history.Delete(ts, key)
	if value != nil {
		e = history.Put(ts, key, value)
	}
	if before != nil {
		e.Before = history.ValueOf(before)
	}
	return e
}

// either returns the bytes of a field with two forms, or nil if it is in neither.
func either(text *string, binary []byte) ([]byte, error) {
	switch {
	case binary != nil && (text != nil || utf8.Valid(binary)):
		return nil, errors.New("base64 is only for bytes that are not UTF-8")
	case text != nil:
		return append([]byte{}, *text...), nil
	}
	return binary, nil
}
