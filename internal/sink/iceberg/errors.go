package iceberg

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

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

// disguisedRefusals are those of SeaweedFS, each with its remedy. Its older releases report them as failures of their own.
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

// remedies are for the refusals of Iceberg's REST protocol, and of proxies.
var remedies = map[int]string{
	http.StatusUnauthorized:          "check or renew the catalog's token, credential or keys",
	http.StatusForbidden:             "give the sink's account that right",
	http.StatusRequestEntityTooLarge: "raise the limit on requests of the catalog or its proxy",
}

// explainRefusal adds any remedy to an error that needs a person. For another error it returns nil.
func explainRefusal(err error) error {
	for words, remedy := range disguisedRefusals {
		if hasStatus(err, http.StatusBadRequest, http.StatusInternalServerError) && words.MatchString(err.Error()) {
			return fmt.Errorf("%w; %s", err, remedy)
		}
	}
	for status, remedy := range remedies {
		if hasStatus(err, status) {
			return fmt.Errorf("%w; %s", err, remedy)
		}
	}
	if isRefusal(err) {
		return err
	}
	return nil
}

// judge makes a refusal fatal: at once if the catalog has not worked yet, since a flag is then probably wrong, and otherwise once it has lasted.
// A proxy may answer with 404, or with a page of its own, for as long as the catalog is down.
func (d *Destination) judge(err error) error {
	refusal, worked := explainRefusal(err), d.worked.Load()
	if refusal == nil || worked && hasStatus(err, http.StatusOK, http.StatusNotFound) {
		d.refusedSince.Store(nil)
		return err
	}
	since := cmp.Or(d.refusedSince.Load(), new(time.Now()))
	if d.refusedSince.Store(since); worked && time.Since(*since) < d.limits.refusals {
		return refusal
	}
	return sink.Fatal(refusal)
}

// isHalfMade recognises SeaweedFS's answer about a namespace that has its directory, but not yet its attributes.
func isHalfMade(err error) bool {
	return hasStatus(err, http.StatusInternalServerError) && strings.Contains(err.Error(), "failed to check namespace: attribute not found")
}
