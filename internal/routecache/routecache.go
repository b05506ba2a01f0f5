// Package routecache remembers where the calls for each span of keys go.
//
// A key belongs to the route that starts nearest at or before it, if that
// route's span contains the key. The caller decides what a route leads to, and
// when it is stale. A Cache does no I/O and is not safe for concurrent use.
package routecache

import (
	"bytes"

	"github.com/google/btree"

	"github.com/rangefeed/rangefeed/internal/span"
)

// A Route leads from a span of keys to a target, such as their leader's store.
type Route[T any] struct {
	Span   span.Span
	Target T
}

// A Cache holds routes in key order.
type Cache[T any] struct {
	byStart *btree.BTreeG[Route[T]]
}

// New returns an empty cache.
func New[T any]() *Cache[T] {
	const degree = 16
	return &Cache[T]{btree.NewG(degree, func(a, b Route[T]) bool { return bytes.Compare(a.Span.Start, b.Span.Start) < 0 })}
}

func startingAt[T any](key []byte) Route[T] { return Route[T]{Span: span.Span{Start: key}} }

// Len returns the number of routes.
func (c *Cache[T]) Len() int { return c.byStart.Len() }

// Find returns key's route, or the zero Route and false if it has none.
func (c *Cache[T]) Find(key []byte) (found Route[T], ok bool) {
	c.byStart.DescendLessOrEqual(startingAt[T](key), func(r Route[T]) bool {
		if r.Span.EndsAfter(key) {
			found, ok = r, true
		}
		return false
	})
	return found, ok
}

// Overlapping returns the routes of the keys in sp, in key order.
func (c *Cache[T]) Overlapping(sp span.Span) (routes []Route[T]) {
	from := sp.Start
	if first, ok := c.Find(from); ok {
		from = first.Span.Start
	}
	c.byStart.AscendGreaterOrEqual(startingAt[T](from), func(r Route[T]) bool {
		if r.Span.Overlaps(sp) {
			routes = append(routes, r)
		}
		return sp.EndsAfter(r.Span.Start)
	})
	return routes
}

// HasBetween reports whether at least n routes start at or after one key, and before another. It looks at no more than that.
func (c *Cache[T]) HasBetween(start, end []byte, n int) bool {
	c.byStart.AscendRange(startingAt[T](start), startingAt[T](end), func(Route[T]) bool {
		n--
		return n > 0
	})
	return n <= 0
}

// Put adds a route in place of those that start inside sp. A route that starts
// before sp stays, since the left half of a split range keeps its leader. To
// keep routes from overlapping, call [Cache.Evict] first.
func (c *Cache[T]) Put(sp span.Span, target T) {
	for _, old := range c.Overlapping(sp) {
		if sp.Contains(old.Span.Start) {
			c.Delete(old)
		}
	}
	c.byStart.ReplaceOrInsert(Route[T]{sp, target})
}

// Delete removes a route that the cache has returned.
func (c *Cache[T]) Delete(r Route[T]) { c.byStart.Delete(r) }

// Evict removes the whole route of every key in sp.
func (c *Cache[T]) Evict(sp span.Span) {
	for _, r := range c.Overlapping(sp) {
		c.Delete(r)
	}
}

// Clear removes all routes.
func (c *Cache[T]) Clear() { c.byStart.Clear(false) }
