package mvcc

import (
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
)

// Markers visits the markers of sp in order of key, without their values, for as long as visit returns true.
func Markers(r engine.Reader, sp span.Span, visit func(Version) bool) error {
	return visitAll(r, engine.MarkerPrefix, sp, func(v Version, _ int) bool { return visit(v) })
}
