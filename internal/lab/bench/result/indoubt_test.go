package result

import (
	"errors"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The writer committed a and b at 5, with the value 1. For c and d its try with the value 2 failed, and that with 3 is in doubt.
func TestATransactionInDoubtMustArriveWholeOrNotAtAll(t *testing.T) {
	for feed, clean := range map[string]bool{ // Each change is a key, a value and a timestamp.
		"a15 b15":                 true,
		"a15 b15 c37 d37":         true,
		"a15 c37 d37":             false,
		"a16 b16":                 false,
		"a15 b15 c37":             false,
		"a15 b15 d37":             false,
		"a15 b15 c37 d38":         false,
		"a15 b15 c26 d26":         false,
		"a15 b15 c26 d26 c37 d37": false,
		"a15 b15 c37 d37 c38 d38": false,
	} {
		w := &Writer{Ledger: NewLedger(Plan{})}
		w.Ledger.Enter(5, []byte("a"), []byte("1"), false)
		w.Ledger.Enter(5, []byte("b"), []byte("1"), false)
		c := &Consumer{Ledger: NewLedger(Plan{}), Checkpoints: []Mark{{TS: 9}}}
		for change := range strings.FieldsSeq(feed) {
			c.Ledger.Enter(timestamp.TS(change[2]-'0'), []byte(change[:1]), []byte(change[1:2]), false)
		}
		_, err := Check([]*Writer{w}, [][]Put{{{[]byte("c"), []byte("3")}, {[]byte("d"), []byte("3")}}}, c)
		if _, broken := errors.AsType[*BrokenError](err); broken == clean {
			t.Errorf("the feed %s gave %v", feed, err)
		}
	}
}
