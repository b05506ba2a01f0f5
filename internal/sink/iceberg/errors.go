package iceberg

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// A catalogError is an answer other than a success.
type catalogError struct {
	status int
	text   string
}

func (e *catalogError) Error() string { return e.text }

func hasStatus(err error, statuses ...int) bool {
	answer, ok := errors.AsType[*catalogError](err)
	return ok && slices.Contains(statuses, answer.status)
}

func isConflict(err error) bool { return hasStatus(err, http.StatusConflict) }

// disguisedRefusals are those that SeaweedFS reports as failures of its own, each with its remedy.
var disguisedRefusals = map[*regexp.Regexp]string{
	regexp.MustCompile(`invalid namespace name|namespace name (must|cannot)`):                     "choose another --namespace",
	regexp.MustCompile(`invalid table name|table name must`):                                      "give the table another name, or the sink if that is the table of its progress",
	regexp.MustCompile(`table bucket \S+ not found|invalid bucket|bucket name (must|cannot|can)`): "create the table bucket, and give its name as --catalog-prefix",
	regexp.MustCompile(`not authorized to`):                                                       "give the sink's account that right",
}

// isRefusal reports whether an answer says that the request was wrong, or is not in the protocol.
func isRefusal(err error) bool {
	answer, ok := errors.AsType[*catalogError](err)
	return ok && answer.status <= http.StatusNotImplemented &&
		!hasStatus(err, http.StatusRequestTimeout, http.StatusConflict, http.StatusTooEarly, http.StatusTooManyRequests, http.StatusInternalServerError)
}

// judge makes a refusal fatal unless the catalog has worked, since a flag is then probably wrong.
func (d *Destination) judge(err error) error {
	switch {
	case d.worked.Load():
	case isRefusal(err):
		return sink.Fatal(err)
	case hasStatus(err, http.StatusInternalServerError):
		for words, remedy := range disguisedRefusals {
			if words.MatchString(err.Error()) {
				return sink.Fatal(fmt.Errorf("%w; %s", err, remedy))
			}
		}
	}
	return err
}

// isHalfMade recognises SeaweedFS's answer about a namespace that has its directory, but not yet its attributes.
func isHalfMade(err error) bool {
	return hasStatus(err, http.StatusInternalServerError) && strings.Contains(err.Error(), "failed to check namespace: attribute not found")
}
