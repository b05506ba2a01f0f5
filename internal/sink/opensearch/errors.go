package opensearch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"

	"github.com/rangefeed/rangefeed/internal/sink"
)

var errAnswerTooLarge = fmt.Errorf("OpenSearch's answer has over %d bytes", maxResponseBytes)

type statusError struct {
	status int
	body   []byte
}

func (e *statusError) Error() string {
	return fmt.Sprintf("OpenSearch answered %d: %.500s", e.status, e.body)
}

func status(err error) int {
	if e, ok := errors.AsType[*statusError](err); ok {
		return e.status
	}
	return 0
}

// asLimit marks the error of a bulk if a smaller one might succeed.
func asLimit(err error) error {
	answer, _ := errors.AsType[*statusError](err)
	switch {
	case status(err) == http.StatusRequestEntityTooLarge:
		return sink.TooLarge("OpenSearch's http.max_content_length, or a proxy's limit on requests,", answer)
	case status(err) == http.StatusRequestTimeout || status(err) == http.StatusGatewayTimeout:
		return sink.TooSlow("the timeout of a proxy before OpenSearch", err)
	case errors.Is(err, context.DeadlineExceeded):
		return sink.TooSlow(fmt.Sprint("the sink's timeout of ", requestTimeout), err)
	}
	return err
}

var (
	// isBlock recognises each 403 that is no lack of a right, but a state that OpenSearch or its operator will end.
	isBlock = regexp.MustCompile(`block_exception|FORBIDDEN/|index_closed_exception`).Match
	// isMalformed recognises each 400 that the same request would always get. The answer names the path or the setting.
	isMalformed = regexp.MustCompile(`no handler found|max_result_window|too_long_(http_line|http_header|frame)_exception|plain HTTP request|HTTP request to an HTTPS|` +
		`"(mapper_parsing|invalid_alias_name|invalid_index_name|action_request_validation|routing_missing|strict_dynamic_mapping)_exception"|contains unrecognized parameter`).Match
	// failsInPipeline recognises each 500 that an ingest pipeline would always give for a document.
	failsInPipeline = regexp.MustCompile(`"type":"(fail_processor|class_cast|arithmetic|unsupported_operation)_exception"`).Match
	namesLimit      = regexp.MustCompile(`Limit of |longer than the limit|is too long`).Match
	namesMemory     = regexp.MustCompile(`circuit_breaking_exception|_operation_bytes`).Match
)

// namesMappingLimit recognises the refusal of a mapping that is too large.
func namesMappingLimit(err error) bool {
	answer, ok := errors.AsType[*statusError](err)
	return ok && answer.status == http.StatusBadRequest && namesLimit(answer.body)
}

// lacksIndex tells OpenSearch's 404 for an index from a proxy's.
func lacksIndex(err error) bool {
	answer, ok := errors.AsType[*statusError](err)
	return ok && answer.status == http.StatusNotFound && bytes.Contains(answer.body, []byte("index_not_found_exception"))
}

// isShortOfMemory recognises each 429 that a large bulk can get even from an idle cluster.
func isShortOfMemory(err error) bool {
	answer, ok := errors.AsType[*statusError](err)
	return ok && answer.status == http.StatusTooManyRequests && namesMemory(answer.body)
}

// failure returns the error for an answer other than a success. It is fatal if trying again cannot help.
func failure(code int, body []byte) error {
	err := &statusError{code, body}
	switch code {
	case http.StatusUnauthorized, http.StatusProxyAuthRequired:
		return sink.Fatal(err)
	case http.StatusForbidden:
		if !isBlock(body) {
			return sink.Fatal(fmt.Errorf("%w; give the sink's user that right, in OpenSearch and in any proxy before it", err))
		}
	case http.StatusBadRequest:
		if isMalformed(body) {
			return sink.Fatal(fmt.Errorf("%w; check --url, or raise the limit that this names", err))
		}
	case http.StatusMethodNotAllowed, http.StatusNotAcceptable, http.StatusRequestURITooLong, http.StatusUnsupportedMediaType,
		http.StatusRequestHeaderFieldsTooLarge, http.StatusNotImplemented, http.StatusMovedPermanently, http.StatusLengthRequired, http.StatusUpgradeRequired:
		return sink.Fatal(fmt.Errorf("%w; "+wrongURLRemedy, err))
	}
	return err
}

// keepMethod follows no redirect that would turn a write into a read, whose success would pass for the write's.
func keepMethod(next *http.Request, earlier []*http.Request) error {
	const maxRedirects = 10
	if next.Method != earlier[0].Method || len(earlier) >= maxRedirects {
		return http.ErrUseLastResponse
	}
	return nil
}

const wrongURLRemedy = "check that --url leads to OpenSearch, and that any proxy passes all requests on"
