package sink

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A history has two digests of the last few seconds' whole values. If a table withholds anything, they are sealed as the
// history comes from the client, and opened as it goes back. So no other part of a sink has a history that it must not store.

// A sealed history ends with the tag of each digest, after a tagSeparator, which is in no other history.
const tagSeparator = "."

type readFunc = func(context.Context, client.Options) (reader, error)

// sealing wraps read. It opens histories even if no table withholds anything, since one may have been dropped.
func sealing(read readFunc, set *tables.Set) readFunc {
	return func(ctx context.Context, o client.Options) (r reader, err error) {
		if o.History, err = openHistory(set.Secret, o.History); err != nil {
			return nil, err
		}
		if r, err = read(ctx, o); err != nil || !set.Withholds() {
			return r, err
		}
		return sealedReader{r, set.Secret}, nil
	}
}

type sealedReader struct {
	reader
	secret tables.Secret
}

func (r sealedReader) History() string { return sealHistory(r.secret, r.reader.History()) }

func (r sealedReader) Next(ctx context.Context) (client.Batch, error) {
	b, err := r.reader.Next(ctx)
	if b.History = sealHistory(r.secret, b.History); b.Checkpoint != nil {
		b.Checkpoint = new(*b.Checkpoint) // The client may still use its own.
		b.Checkpoint.History = sealHistory(r.secret, b.Checkpoint.History)
	}
	return b, err
}

func sealHistory(secret tables.Secret, history string) string {
	var tags string
	history = client.ReplaceDigests(history, func(digest uint64) uint64 {
		sealed, tag := secret.Seal(digest)
		tags += tagSeparator + strconv.FormatUint(tag, 16)
		return sealed
	})
	return history + tags
}

// openHistory returns a history that was never sealed as it is.
func openHistory(secret tables.Secret, history string) (_ string, err error) {
	history, tags, isSealed := strings.Cut(history, tagSeparator)
	if !isSealed {
		return history, nil
	}
	history = client.ReplaceDigests(history, func(sealed uint64) uint64 {
		var text string
		text, tags, _ = strings.Cut(tags, tagSeparator)
		tag, errTag := strconv.ParseUint(text, 16, 64)
		digest, errOpen := secret.Open(sealed, tag)
		err = cmp.Or(err, errTag, errOpen)
		return digest
	})
	if err != nil {
		return "", Fatal(fmt.Errorf("read the stored position: %w", err))
	}
	return history, nil
}

// timelineOf is client.TimelineOf for a history that may be sealed.
func timelineOf(history string) string {
	history, _, _ = strings.Cut(history, tagSeparator)
	return client.TimelineOf(history)
}
