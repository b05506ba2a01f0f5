package subscriber

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestManyReadersShareACopyOfTheFrontier(t *testing.T) {
	const ranges, readers = 20_000, 200
	s := New(Config{})
	for i := range ranges {
		s.core.frontier.Forward(span.Prefix(fmt.Appendf(nil, "%06d", i)), timestamp.TS(1+i))
	}
	copies := map[*frontier.Mark]bool{}
	for range readers {
		copies[&s.Marks()[0]] = true
	}
	if len(copies) > readers/2 {
		t.Errorf("%d readers held up the streams for %d copies", readers, len(copies))
	}
}
