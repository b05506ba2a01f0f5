package conformance

import (
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/beat"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// Nobody takes a timestamp until the fault is over, so only the stores' own timers can notice it.
func TestARestingClusterOutlivesItsOracleAndALeaderTogether(t *testing.T) {
	s, _ := startRiggedSite(t, cluster.Config{Controls: 3, Captures: 1})
	db, err := kv.Connect(s.context(), kv.Config{Control: s.ControlAddrs()})
	s.must(err)
	defer db.Close()
	s.place(`transfer {"key":"a","to":%d}`, s.storeID(s.Stores[0]))
	from, address := s.now(), s.status().Oracle
	i := slices.IndexFunc(s.Controls, func(n *cluster.Node) bool { return n.Addr() == address })
	later := func(d time.Duration) ts { return from + ts(d.Milliseconds())<<18 }
	s.feed("from=%d", from).past(later(4 * beat.RestGap))
	feed := s.feed("from=%d", from)
	s.Controls[i].Pause()
	s.Stores[0].Pause()
	s.same(feed.past(later(12 * beat.RestGap)))
	committed, err := db.Write(s.context(), kv.Write{Key: []byte("a"), Value: []byte("1")})
	s.must(err)
	s.same(feed.past(ts(committed)), []event{change(ts(committed), "a", "1")})
}
