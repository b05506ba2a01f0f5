package mvcc

import (
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// WalkTouches is Walk for the commits of keys that were only locked. The markers that it steps over may be of any kind.
func WalkTouches(r engine.Reader, sp span.Span, after, until timestamp.TS, visit func(v Version, within bool) bool) error {
	if until <= after || sp.Empty() {
		return nil
	}
	b := Bounds(engine.MarkerPrefix, sp)
	b.After, b.Until = after, until
	return visitWithin(r, b, func(v Version, _ int) bool { return visit(v, v.Kind == Touch && after < v.TS && v.TS <= until) })
}
