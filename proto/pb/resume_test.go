package pb

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/span"
)

func FuzzResume(f *testing.F) {
	valid, _ := proto.Marshal(&FeedResume{Left: BoundsOf(span.Prefixes([]byte("a"), []byte("c"))), Next: BoundsOf(span.Prefixes([]byte("c")))})
	f.Add(valid, []byte("c1"), []byte("c2"))
	f.Fuzz(func(t *testing.T, data, lastRow, key []byte) {
		ParseResume(string(data))
		m := &FeedResume{}
		if proto.Unmarshal(data, m) != nil {
			return
		}
		if m = ParseResume(m.Text()); m == nil {
			return
		}
		had := KeysBetween(m.GetNext()).Contains(key) && len(lastRow) > 0 && string(key) <= string(lastRow)
		if got, want := m.Unswept(lastRow).Contains(key), KeysBetween(m.GetLeft()).Contains(key) && !had; got != want {
			t.Errorf("%v after %q: is %q left? %t", m, lastRow, key, got)
		}
	})
}
