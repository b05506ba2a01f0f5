// Package ndjson writes the feed as lines of JSON: the form of the HTTP API and
// of `rangefeed tail --json`.
//
// It is written by hand because encoding/json would limit a replay. Its memory
// is one small buffer, however large a batch or a value is.
package ndjson

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/httpapi"
)

// ContentType is the media type of the lines.
const ContentType = "application/x-ndjson"

const (
	// bufferBytes are written at a time.
	bufferBytes = 64 << 10
	// pieceBytes of a long value are encoded at a time. It is a multiple of
	// three, so that the pieces' base64 joins up.
	pieceBytes = 3 << 10
	// spareBytes is room for a piece beyond bufferBytes, at six bytes an escape.
	spareBytes = 6*pieceBytes + 256
)

// buffers are shared, so that a connection holds one only while it writes.
var buffers = sync.Pool{New: func() any { return new([bufferBytes + spareBytes]byte) }}

// Write writes the batch's events, in whole lines.
func Write(w io.Writer, b client.Batch) error {
	buf := buffers.Get().(*[bufferBytes + spareBytes]byte)
	defer buffers.Put(buf)
	e := encoder{w: w, buf: buf[:0]}
	for c := range (client.Batch{Rows: b.Rows}).All() {
		e.text(`{"type":"row"`)
		e.field("key", c.Key)
		e.field("value", c.Value)
		e.text("}\n")
	}
	if b.Progress != nil {
		e.progress(*b.Progress, b.History)
	}
	if b.Skipped.Count > 0 {
		e.text(`{"type":"skipped"`)
		e.sum(b.Skipped)
		e.text("}\n")
	}
	e.changes(client.Batch{Changes: b.Changes, Before: b.Before})
	if b.Checkpoint != nil {
		e.checkpoint(*b.Checkpoint)
	}
	if b.Heartbeat != nil {
		e.heartbeat(*b.Heartbeat)
	}
	e.flush()
	return e.err
}

// BlocksType is the media type of what WriteBlocks writes.
const BlocksType = "application/vnd.rangefeed.blocks"

// WriteBlocks is Write, but for the changes. In place of their lines it writes one that gives two sizes, and then
// the bytes of b.Changes and of b.Before. A reader then has nothing to parse, and no digest's input to rebuild.
func WriteBlocks(w io.Writer, b client.Batch) error {
	if len(b.Changes) == 0 {
		return Write(w, b)
	}
	err := Write(w, client.Batch{Rows: b.Rows, Progress: b.Progress, History: b.History, Skipped: b.Skipped})
	header := fmt.Appendf(nil, `{"type":"block","bytes":%d,"before_bytes":%d}`+"\n", len(b.Changes), len(b.Before))
	for _, part := range [][]byte{header, b.Changes, b.Before} {
		if err == nil && len(part) > 0 {
			_, err = w.Write(part)
		}
	}
	if err != nil {
		return err
	}
	return Write(w, client.Batch{Checkpoint: b.Checkpoint, Heartbeat: b.Heartbeat})
}

// WriteEnd writes the last line of a complete feed.
func WriteEnd(w io.Writer) error {
	_, err := io.WriteString(w, `{"type":"end"}`+"\n")
	return err
}

// WriteError writes the last line of a feed that cannot go on. The horizon is
// nil unless the code is resume_too_old.
func WriteError(w io.Writer, code, message string, horizon *client.Timestamp) error {
	return writeError(w, httpapi.Error{Code: code, Message: message, Horizon: horizon})
}

// WriteDataLost writes the last line of a feed that overlaps losses which its reader has not accepted.
func WriteDataLost(w io.Writer, message string, losses []client.Loss) error {
	return writeError(w, httpapi.Error{Code: httpapi.CodeDataLost, Message: message, Losses: losses})
}

func writeError(w io.Writer, e httpapi.Error) error {
	return json.NewEncoder(w).Encode(struct {
		Type string `json:"type"`
		httpapi.Error
	}{"error", e})
}

// AppendField appends a JSON member as the feed writes bytes: under name if b is
// valid UTF-8, and under name_base64 if not.
func AppendField(dst []byte, name string, b []byte) []byte { return httpapi.AppendField(dst, name, b) }

type encoder struct {
	w   io.Writer
	buf []byte
	err error
}

func (e *encoder) changes(b client.Batch) {
	var ts client.Timestamp
	var room [64]byte
	var head []byte // The same for all of a transaction.
	for c := range b.All() {
		if head == nil || c.TS != ts {
			ts = c.TS
			head = strconv.AppendUint(append(room[:0], `{"type":"change","ts":"`...), uint64(ts), 10)
		}
		e.buf = append(e.buf, head...)
		if c.Delete {
			e.text(`","op":"delete"`)
			e.field("key", c.Key)
		} else {
			e.text(`","op":"put"`)
			e.field("key", c.Key)
			e.field("value", c.Value)
		}
		if c.Before != nil {
			e.field("before", c.Before)
		}
		e.text("}\n")
	}
}

func (e *encoder) checkpoint(c client.Checkpoint) {
	e.number(`{"type":"checkpoint","ts":"`, uint64(c.TS))
	e.text(`","time":"`)
	e.buf = c.TS.Time().AppendFormat(e.buf, client.TimeLayout)
	e.text(`"`)
	e.sum(c.Sum)
	if c.Partial {
		e.text(`,"partial":true`)
	}
	e.history(c.History)
	e.text("}\n")
}

func (e *encoder) sum(s client.Sum) {
	e.number(`,"count":`, s.Count)
	e.text(`,"digest":"`)
	e.buf = hex.AppendEncode(e.buf, binary.BigEndian.AppendUint64(make([]byte, 0, 8), s.Digest))
	e.text(`"`)
}

func (e *encoder) heartbeat(h client.Heartbeat) {
	if h.Cause == "" {
		e.text(`{"type":"heartbeat","held_by":null}` + "\n")
		return
	}
	e.number(`{"type":"heartbeat","held_by":{"range":`, h.Range)
	e.number(`,"store":`, h.Store)
	e.field("cause", []byte(h.Cause))
	if h.Txn != 0 {
		e.number(`,"txn":"`, uint64(h.Txn))
		e.text(`"`)
	}
	e.text("}}\n")
}

func (e *encoder) progress(p client.Progress, history string) {
	e.text(`{"type":"progress"`)
	if p.Resume == "" {
		e.field("after", p.After)
	} else {
		e.field("resume", []byte(p.Resume))
		e.number(`,"rows":`, p.Rows)
		e.buf = strconv.AppendFloat(append(e.buf, `,"fraction":`...), p.Fraction, 'f', 6, 64)
	}
	e.number(`,"ranges_done":`, p.RangesDone)
	e.number(`,"ranges":`, p.Ranges)
	e.history(history)
	e.text("}\n")
}

func (e *encoder) history(history string) {
	if history != "" {
		e.field("history", []byte(history))
	}
}

func (e *encoder) text(s string) { e.buf = append(e.buf, s...) }

func (e *encoder) number(before string, n uint64) {
	e.buf = strconv.AppendUint(append(e.buf, before...), n, 10)
}

// field writes a comma and some bytes under their name.
func (e *encoder) field(name string, b []byte) {
	e.text(",")
	if len(b) <= pieceBytes {
		e.buf = httpapi.AppendField(e.buf, name, b)
		e.flushIfFull()
		return
	}
	text := utf8.Valid(b)
	for e.buf = httpapi.AppendFieldName(e.buf, name, text); len(b) > 0 && e.err == nil; e.flushIfFull() {
		n := min(len(b), pieceBytes)
		if text {
			e.buf = httpapi.AppendEscaped(e.buf, b[:n])
		} else {
			e.buf = base64.StdEncoding.AppendEncode(e.buf, b[:n])
		}
		b = b[n:]
	}
	e.text(`"`)
}

func (e *encoder) flushIfFull() {
	if len(e.buf) >= bufferBytes {
		e.flush()
	}
}

func (e *encoder) flush() {
	if e.err == nil && len(e.buf) > 0 {
		_, e.err = e.w.Write(e.buf)
	}
	e.buf = e.buf[:0]
}
