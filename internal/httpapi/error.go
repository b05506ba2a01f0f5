// Package httpapi holds the conventions of every HTTP endpoint: how errors,
// bytes and timestamps are written, and that input is read strictly. Whatever
// is unknown, repeated or contradictory is a 4xx that names it.
package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The codes that clients act on.
const (
	CodeBadRequest      = "bad_request"
	CodeResumeTooOld    = "resume_too_old"
	CodeHistoryDiverged = "history_diverged"
	CodeDataLost        = "data_lost"
	CodeDeletionsDiffer = "deletions_differ"
	// CodeConsumerUnknown refuses a feed that has no starting point, under a name that the cluster does not know.
	CodeConsumerUnknown = "consumer_unknown"
	CodeUnavailable     = "unavailable"
)

const maxErrorBytes = 64 << 10

// MaxMessageBytes bounds the words of a refusal, which may quote a request several times over.
const MaxMessageBytes = 2 << 10

// Abridge leaves out the middle of a message that is over MaxMessageBytes.
func Abridge(message string) string {
	const gap = " [...] "
	const kept = (MaxMessageBytes - len(gap)) / 2
	if len(message) <= MaxMessageBytes {
		return message
	}
	return strings.ToValidUTF8(message[:kept]+gap+message[len(message)-kept:], "")
}

// An Error is a refusal: a code for programs and a message for people.
type Error struct {
	Status    int           `json:"-"`
	Code      string        `json:"code"`
	Message   string        `json:"message"`
	Horizon   *timestamp.TS `json:"horizon,omitempty"`   // With CodeResumeTooOld only.
	Deletions *uint64       `json:"deletions,omitempty"` // With CodeDeletionsDiffer only.
	Losses    []Loss        `json:"losses,omitempty"`    // With CodeDataLost only.
}

type errorBody struct {
	Error *Error `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an error with any status and code.
func Errorf(status int, code, format string, args ...any) *Error {
	return &Error{Status: status, Code: code, Message: Abridge(fmt.Sprintf(format, args...))}
}

// BadRequest refuses input that can never succeed.
func BadRequest(format string, args ...any) *Error {
	return Errorf(http.StatusBadRequest, CodeBadRequest, format, args...)
}

// Forbidden refuses what the caller's certificate does not allow.
func Forbidden(format string, args ...any) *Error {
	return Errorf(http.StatusForbidden, "forbidden", format, args...)
}

// NotFound says that the thing named does not exist.
func NotFound(format string, args ...any) *Error {
	return Errorf(http.StatusNotFound, "not_found", format, args...)
}

// Conflict refuses an operation that the cluster's state does not allow.
func Conflict(format string, args ...any) *Error {
	return Errorf(http.StatusConflict, "conflict", format, args...)
}

// Unavailable asks the caller to try again.
func Unavailable(format string, args ...any) *Error {
	return Errorf(http.StatusServiceUnavailable, CodeUnavailable, format, args...)
}

// ResumeTooOld refuses to read from below the horizon.
func ResumeTooOld(from, horizon timestamp.TS) *Error {
	e := Errorf(http.StatusGone, CodeResumeTooOld, "cannot read from %s: history before %s was garbage-collected; "+
		"reload from a snapshot, then resume from its timestamp", from, horizon)
	e.Horizon = &horizon
	return e
}

// WriteError answers with the *Error in err. Without one, a cancellation or
// timeout is a 503 and anything else a 500.
func WriteError(w http.ResponseWriter, err error) {
	e, ok := errors.AsType[*Error](err)
	switch {
	case ok:
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		e = Unavailable("%v; try again", err)
	default:
		e = Errorf(http.StatusInternalServerError, "internal", "%v", err)
	}
	write(w, e.Status, errorBody{e})
}

// WriteJSON answers 200 with v.
func WriteJSON(w http.ResponseWriter, v any) { write(w, http.StatusOK, v) }

func write(w http.ResponseWriter, status int, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	enc := json.NewEncoder(w)
	enc.SetEscapeHTML(false)
	_ = enc.Encode(v) // The caller has gone, and there is nobody else to tell.
}

// Response returns the error as the last reply of a connection that has no
// http.ResponseWriter.
func (e *Error) Response() *http.Response {
	body, _ := json.Marshal(errorBody{e}) // Strings always encode.
	header := UncachedHeader()
	header.Set("Content-Type", "application/json")
	return &http.Response{
		StatusCode: e.Status, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header:        header,
		ContentLength: int64(len(body)),
		Body:          io.NopCloser(bytes.NewReader(body)),
	}
}

// ReadError is the client's side of WriteError, for a reply that is not a 200.
func ReadError(resp *http.Response) *Error {
	b, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes)) // The status alone still says something.
	var body errorBody
	if json.Unmarshal(b, &body) != nil || body.Error == nil {
		return Errorf(resp.StatusCode, "unknown", "%s: %s", resp.Status, strings.TrimSpace(string(b)))
	}
	body.Error.Status = resp.StatusCode
	return body.Error
}
