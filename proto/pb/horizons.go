package pb

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/span"
)

// Keys that take more than maxHeldKeysBytes are held as one span, whose bounds have up to maxHullBoundBytes.
const maxHeldKeysBytes, maxHullBoundBytes = 4 << 10, 256

// HoldKeys returns those keys, or more if they would take too much room.
func HoldKeys(keys span.Set) *HeldKeys {
	held := &HeldKeys{}
	for _, sp := range keys.Spans() {
		held.Bounds = append(held.Bounds, sp.Start, sp.End)
	}
	if proto.Size(held) > maxHeldKeysBytes {
		start, end := held.Bounds[0], held.Bounds[len(held.Bounds)-1]
		if len(end) > maxHullBoundBytes {
			end = span.Prefix(end[:maxHullBoundBytes]).End
		}
		held.Bounds = [][]byte{start[:min(len(start), maxHullBoundBytes)], end}
	}
	return held
}

// Set returns every key if k is nil or malformed.
func (k *HeldKeys) Set() span.Set {
	if k == nil || len(k.Bounds)%2 != 0 {
		return span.Set{}
	}
	spans := make([]span.Span, 0, len(k.Bounds)/2)
	for pair := range slices.Chunk(k.Bounds, 2) {
		spans = append(spans, span.Span{Start: pair[0], End: pair[1]})
	}
	if keys, ok := span.Union(spans...); ok {
		return keys
	}
	return span.Set{}
}

// Spans returns those of Set.
func (k *HeldKeys) Spans() []span.Span { return k.Set().Spans() }

// Cover reports whether k is known, and has all of keys.
func (k *HeldKeys) Cover(keys span.Set) bool { return k != nil && keys.Without(k.Spans()...).Empty() }

// With returns the keys that are in either.
func (k *HeldKeys) With(more span.Set) *HeldKeys {
	spans := slices.Concat(k.Spans(), more.Without(k.Spans()...).Spans())
	slices.SortFunc(spans, func(a, b span.Span) int { return bytes.Compare(a.Start, b.Start) })
	both, _ := span.Union(spans...)
	return HoldKeys(both)
}
