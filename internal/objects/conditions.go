package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
)

// All that keeps two writers apart in S3 is a condition on each upload, and some services ignore those in silence.
// So a process repeats its first upload of each kind, and goes on only once that has been turned away.

// A condition is a header, as one bucket of one service treats it.
type condition struct{ service, bucket, header string }

// honoured has each condition that has turned an upload away.
var honoured sync.Map

const (
	// impossibleTag is that of no object.
	impossibleTag = "00000000000000000000000000000000"
	// One repeat may succeed because another writer has just removed the object.
	maxRepeats = 2
)

// put is upload, but fails if the service ignores the condition.
func (b *bucket) put(ctx context.Context, name string, content io.ReaderAt, size int64, tag string) error {
	c, failingTag := condition{b.client.EndpointURL().String(), b.name, "If-None-Match"}, ""
	if tag != "" {
		c.header, failingTag = "If-Match", impossibleTag
	}
	if _, known := honoured.Load(c); known {
		return b.upload(ctx, name, content, size, tag)
	}
	look, cancel := context.WithTimeout(ctx, b.stallTimeout)
	defer cancel()
	if found, err := b.tag(look, name); err == nil && found != tag { // Such a service would replace it.
		return b.classify(name, fs.ErrExist)
	}
	if err := b.upload(ctx, name, content, size, tag); err != nil {
		return err
	}
	for range maxRepeats {
		if err := b.upload(ctx, name, content, size, failingTag); errors.Is(err, fs.ErrExist) {
			honoured.Store(c, nil)
			return nil
		} else if err != nil {
			return err
		}
	}
	return b.classify(name, RefusedError{fmt.Errorf("the S3 service ignores %s, so a stale writer could replace its successor's files; "+
		"use a service that honours it, and have any proxy pass it on, or write to a directory", c.header)})
}
