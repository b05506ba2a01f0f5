package sink

import (
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/client"
)

func TestATableThatIsLoadedAnewHasStillHadNoRecord(t *testing.T) {
	t.Parallel()
	p := Progress{Since: map[string]client.Timestamp{"first": 1, "added": 2}, Empty: []string{"first"}, Blank: []string{"added"}}
	next := p.Anew("first").Anew("added")
	if !slices.Equal(next.Empty, p.Empty) || !slices.Equal(next.Blank, p.Blank) || len(next.Loads) != 2 {
		t.Errorf("the progress is %+v", next)
	}
}
