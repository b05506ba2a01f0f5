package webhook

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/rangefeed/rangefeed/client/ndjson"
	"github.com/rangefeed/rangefeed/internal/redial"
	"github.com/rangefeed/rangefeed/internal/sink"
)

const (
	// maxBatchBytes is under the 1 MiB that nginx and others take by default.
	maxBatchBytes = 1_000_000
	// limitMemory is how long batches stay small after one was too large.
	limitMemory = time.Minute
	// A request that has timed out cannot be halved, since it may have been taken under its id. So its next try gets twice the time.
	firstTimeout, maxTimeout = time.Minute, time.Hour
	secretPrefix             = "whsec_"
	minSecretBytes           = 24
)

var errTooLarge, errTooSlow = errors.New("too large"), errors.New("the request has timed out")

// An endpoint takes requests that are signed as Standard Webhooks prescribes.
type endpoint struct {
	url    *url.URL
	signer *webhooks.Webhook
	token  string
	client http.Client
	// taken is the last event that it has taken from this partition.
	taken atomic.Pointer[mark]
	// reached says that it has taken a request from this process, so its address and the secret are right.
	reached *atomic.Bool
	// tooLarge is the size of the smallest body that it has refused.
	tooLarge atomic.Int64
	// refusedAt is when tooLarge last fell.
	refusedAt atomic.Pointer[time.Time]
	// timedOut is how long the last request waited in vain, or zero once one has been taken.
	timedOut atomic.Int64
	// rejected lasts while it answers that the request itself is at fault.
	rejected sink.Spell
	// wantsBefore says whether it is to get previous values. It is nil if they are sent only because it may count on them.
	wantsBefore *bool
}

func newEndpoint(address string) (*endpoint, error) {
	to, err := url.Parse(address)
	if err != nil || to.Scheme != "http" && to.Scheme != "https" || to.Host == "" {
		return nil, errors.New("the endpoint must be a URL that begins with https:// or http://") // The URL may hold a token.
	}
	e := &endpoint{url: to, reached: new(atomic.Bool), client: http.Client{Transport: redial.Transport()}}
	// After most redirects a client sends GET with no body, and the success of that would lose the batch.
	e.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	e.tooLarge.Store(math.MaxInt64)
	return e, nil
}

func (e *endpoint) setSecret(secret string) error {
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(secret), secretPrefix))
	if err != nil || len(key) < minSecretBytes {
		return sink.Fatal(fmt.Errorf("the secret must be at least %d bytes in base64: make one with `echo whsec_$(openssl rand -base64 32)`", minSecretBytes))
	}
	e.signer, err = webhooks.NewWebhookRaw(key)
	return err
}

// batchBytes is the size of the batches that are staged from now on.
func (e *endpoint) batchBytes() int { return int(min(maxBatchBytes, e.tooLarge.Load()/2)) }

// forgetOldLimit lets batches grow again, since the limit may have been raised. It must not be called while a batch is
// partly taken, or that batch's events could come again under another id.
func (e *endpoint) forgetOldLimit() {
	if at := e.refusedAt.Load(); at != nil && time.Since(*at) >= limitMemory {
		e.tooLarge.Store(math.MaxInt64)
	}
}

func (e *endpoint) hasTakenAny() bool { return e.reached.Load() }

func (e *endpoint) has(m mark) bool {
	taken := e.taken.Load()
	return taken != nil && taken.stream == m.stream && taken.event >= m.event
}

// send posts a batch. One that is too large is halved, which gives the same requests each time.
// It leaves out the requests whose answers it knows, or a retry could spend all of a rate limit on those.
func (e *endpoint) send(ctx context.Context, first mark, events [][]byte) error {
	last := first.event + uint64(len(events)) - 1
	if e.has(mark{first.stream, last}) {
		return nil
	}
	body := ndjson.AppendField([]byte("{"), "stream", []byte(first.stream))
	body = fmt.Appendf(body, `,"first":%d,"last":%d,"events":[%s]}`, first.event, last, bytes.Join(events, []byte(",")))
	err := errTooLarge
	if len(events) == 1 || int64(len(body)) < e.tooLarge.Load() {
		// A signature joins the id to the rest with a dot, so the id must have none.
		err = e.post(ctx, fmt.Sprintf("%s-%d-%d", strings.ReplaceAll(first.stream, ".", "-"), first.event, last), body)
	}
	if err == nil {
		e.taken.Store(&mark{first.stream, last})
		e.timedOut.Store(0)
		return nil
	}
	if errors.Is(err, errTooSlow) {
		return fmt.Errorf("%w; it has %d events, from %.300s; if this goes on, raise the timeout of the endpoint or its proxy, or answer it with 413 to have it halved",
			err, len(events), heading(events[0]))
	}
	var hint string
	if len(events) > 1 && (errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)) { // It may have been taken, so it cannot be halved.
		hint = "; if it is too large, answer it with 413 to have it halved"
	}
	if errors.As(err, new(rejectedError)) || errors.Is(err, errTooLarge) && len(events) == 1 {
		switch bare := withoutBefore(events); {
		case slices.EqualFunc(bare, events, bytes.Equal), isTrue(e.wantsBefore):
		case e.wantsBefore == nil:
			hint = "; it has previous values, so if the endpoint needs none, start the sink with --before=false"
		default: // They were stored before the user said so.
			return e.send(ctx, first, bare)
		}
	}
	if !errors.Is(err, errTooLarge) {
		return fmt.Errorf("%w; the request has events %d to %d, from %.300s%s", err, first.event, last, heading(events[0]), hint)
	}
	if len(events) == 1 {
		return sink.Fatal(fmt.Errorf("%s refuses a request of %d bytes with the one event %.300s: raise its limit on the size of a body, or its proxy's, and start the sink again%s",
			e.url.Host, len(body), heading(events[0]), hint))
	}
	if size := int64(len(body)); size < e.tooLarge.Load() {
		e.tooLarge.Store(size)
		e.refusedAt.Store(new(time.Now()))
	}
	half := len(events) / 2
	if err := e.send(ctx, first, events[:half]); err != nil {
		return err
	}
	return e.send(ctx, mark{first.stream, first.event + uint64(half)}, events[half:])
}

// withoutBefore cuts off the events' previous values, which come last.
func withoutBefore(events [][]byte) [][]byte {
	bare := slices.Clone(events)
	for i, event := range events {
		if start, _, found := bytes.Cut(event, []byte(`,"before`)); found {
			bare[i] = append(slices.Clip(start), '}')
		}
	}
	return bare
}

// heading returns an event's start, which has its key and none of its values.
func heading(event []byte) []byte {
	event, _, _ = bytes.Cut(event, []byte(`,"value`))
	event, _, _ = bytes.Cut(event, []byte(`,"before`))
	return event
}

func (e *endpoint) post(ctx context.Context, id string, body []byte) error {
	timeout := min(max(2*time.Duration(e.timedOut.Load()), firstTimeout), maxTimeout)
	limited, cancel := context.WithTimeoutCause(ctx, timeout, errTooSlow)
	defer cancel()
	req, err := http.NewRequestWithContext(limited, http.MethodPost, e.url.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	now := time.Now()
	signature, err := e.signer.Sign(id, now, body)
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	if e.token != "" {
		req.Header.Set("Authorization", "Bearer "+e.token)
	}
	req.Header.Set(webhooks.HeaderWebhookID, id)
	req.Header.Set(webhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	req.Header.Set(webhooks.HeaderWebhookSignature, signature)
	resp, err := e.client.Do(req)
	if err != nil && errors.Is(context.Cause(limited), errTooSlow) {
		e.timedOut.Store(int64(timeout))
		return fmt.Errorf("post to %s: %w after %s", e.url.Host, errTooSlow, timeout)
	}
	if errors.Is(err, http.ErrSchemeMismatch) && !e.hasTakenAny() {
		return sink.Fatal(fmt.Errorf("post to %s: %w; check --to", e.url.Host, http.ErrSchemeMismatch))
	}
	if err != nil {
		return fmt.Errorf("post to %s: %w", e.url.Host, errors.Unwrap(err)) // The wrapper has the whole URL.
	}
	defer resp.Body.Close()
	return e.judge(ctx, resp)
}
