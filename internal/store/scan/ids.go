package scan

import (
	"bytes"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// IDs is Changes for transactions' ids. Of each key that was only locked it visits the commit that a repeated
// request is told of: the first above expired, or else the last. Backup is as for [mvcc.CommitOf].
func (s *Step) IDs(p Part, from, until, backup, expired timestamp.TS, visit func(change.Change)) (rest Part, done bool, err error) {
	if s.Allowance <= 0 {
		return p, false, nil
	}
	var key []byte
	var taken mvcc.Version
	flush := func() {
		if taken.TS != 0 {
			visit(change.Change{TS: mvcc.CommitOf(taken.TS, taken.Start, backup), Key: key})
		}
		taken = mvcc.Version{}
	}
	done = true
	err = mvcc.WalkTouches(s.Reader, p.Span, from, until, func(v mvcc.Version, within bool) bool {
		if !bytes.Equal(v.Key, key) {
			if flush(); s.Allowance <= 0 {
				rest, done = Part{Span: span.Span{Start: bytes.Clone(v.Key), End: p.Span.End}}, false
				return false
			}
			key = append(key[:0], v.Key...)
		}
		cost := versionBytes + len(v.Key)
		if within && taken.TS <= expired {
			taken = mvcc.Version{TS: v.TS, Start: v.Start}
		} else {
			cost /= skipDiscount
		}
		s.Allowance -= cost
		return true
	})
	flush()
	return rest, done, err
}
