package scan

import (
	"bytes"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// IDs is Changes for transactions' ids. Of each key that was only locked it visits the first such
// commit, which is what a repeated request is told. Backup is as for [mvcc.CommitOf].
func (s *Step) IDs(p Part, from, until, backup timestamp.TS, visit func(change.Change)) (rest Part, done bool, err error) {
	if s.Allowance <= 0 {
		return p, false, nil
	}
	var key []byte
	done, taken := true, false
	err = mvcc.WalkTouches(s.Reader, p.Span, from, until, func(v mvcc.Version, within bool) bool {
		if !bytes.Equal(v.Key, key) {
			if s.Allowance <= 0 {
				rest, done = Part{Span: span.Span{Start: bytes.Clone(v.Key), End: p.Span.End}}, false
				return false
			}
			key, taken = append(key[:0], v.Key...), false
		}
		cost := versionBytes + len(v.Key)
		if within && !taken {
			visit(change.Change{TS: mvcc.CommitOf(v.TS, v.Start, backup), Key: v.Key})
			taken = true
		} else {
			cost /= skipDiscount
		}
		s.Allowance -= cost
		return true
	})
	return rest, done, err
}
