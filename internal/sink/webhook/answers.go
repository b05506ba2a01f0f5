package webhook

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/rangefeed/rangefeed/internal/sink"
)

const (
	maxRetryAfter  = 10 * time.Minute
	maxAnswerBytes = 64 << 10
	// rejectionPatience rides out a bad release of the endpoint, which may reject sound requests.
	rejectionPatience = 5 * time.Minute
)

// rejections find fault with the request itself, and a repeat has the same bytes.
var rejections = []int{
	http.StatusBadRequest, http.StatusNotAcceptable, http.StatusLengthRequired, http.StatusRequestURITooLong,
	http.StatusUnsupportedMediaType, http.StatusUnprocessableEntity, http.StatusRequestHeaderFieldsTooLarge, http.StatusUnavailableForLegalReasons,
}

type rejectedError struct{ error }

// saysLater reports whether a status asks for another try, and so casts no doubt on the URL or the secret.
func saysLater(code int) bool {
	return code >= http.StatusInternalServerError || code == http.StatusRequestTimeout || code == http.StatusTooEarly || code == http.StatusTooManyRequests
}

// judge returns nil if the endpoint has taken a request. Otherwise it first waits for as long as the endpoint asks.
func (e *endpoint) judge(ctx context.Context, resp *http.Response) error {
	answer, _ := io.ReadAll(io.LimitReader(resp.Body, maxAnswerBytes)) // The status is all that counts.
	code, err := resp.StatusCode, fmt.Errorf("%s answers %s: %.200q", e.url.Host, resp.Status, bytes.TrimSpace(answer))
	var rejectedFor time.Duration
	if slices.Contains(rejections, code) {
		rejectedFor, err = e.rejected.Continue(), rejectedError{err}
	} else {
		e.rejected.End()
	}
	switch {
	case code/100 == 2:
		e.reached.Store(true)
		return nil
	case code == http.StatusRequestEntityTooLarge:
		return errTooLarge
	case code == http.StatusGone, !e.hasTakenAny() && !saysLater(code):
		return sink.Fatal(fmt.Errorf("%w; check --to, which must not redirect, and that the endpoint has the same secret; if it asks for a login, give --tls-cert or --bearer-token", err))
	case rejectedFor >= rejectionPatience:
		return sink.Fatal(fmt.Errorf("%w, as it has for %s; no event is skipped, so make it take this request, and start the sink again", err, rejectionPatience))
	case code == http.StatusRequestTimeout, code == http.StatusGatewayTimeout:
		err = fmt.Errorf("%w: %w", errTooSlow, err)
	}
	select {
	case <-time.After(min(retryAfter(resp.Header.Get("Retry-After")), maxRetryAfter)):
	case <-ctx.Done():
	}
	return err
}

// retryAfter reads a number of seconds or a date. Anything else asks for no wait.
func retryAfter(header string) time.Duration {
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	at, _ := http.ParseTime(header)
	return max(time.Until(at), 0)
}
