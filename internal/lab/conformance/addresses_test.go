package conformance

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestAStoreWhoseAddressAnotherHasAdvertisedReturnsOnceThatIsMended(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	mistaken, owner := s.Stores[1], s.Stores[2]
	before := s.commit("invoice/1", "a")
	right := mistaken.Advertise
	mistaken.Kill()
	mistaken.Advertise = owner.Addr()
	s.must(mistaken.Start())
	s.eventually("the owner says so", func() bool { return strings.Contains(owner.LogTail(), "wrong --advertise") })
	mistaken.Kill()
	mistaken.Advertise = right
	s.must(mistaken.Start())
	s.must(s.WaitReady(s.context()))
	s.Stores[0].Kill() // The other two are then the quorum.
	after := s.commit("invoice/2", "b")
	s.same(s.feed("from=0").past(after[0].TS), before, after)
}

// That is all that a sink does while its destination is down.
func TestAClientThatOnlyMakesCallsFindsTheNodeThatReplacesItsOwn(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs(), GiveUpAfter: patience / 3}))
	defer feed.Close()
	must(feed.Now(s.context()))
	n := must(s.Add(cluster.Capture))
	s.must(n.Start())
	s.must(n.WaitHealthy(s.context()))
	s.eventually("the new node is known", func() bool { return len(s.status().Captures) == 2 })
	s.feed("").past(s.now() + 2000<<18) // The old node has heard from control since then.
	s.Captures[0].Kill()
	_, err := feed.Now(s.context())
	s.must(err)
}

// The mistaken store holds nothing, so control soon removes it. As a new store it would have the owner given up again, and so on for ever.
func TestANewStoreWithAnothersAddressDoesNotKeepTakingIt(t *testing.T) {
	const waits, rejoins = "joins as a new store once no other has", "rejoining as a new store"
	s := startSite(t, cluster.Config{Captures: 1})
	owner, mistaken := s.Stores[2], must(s.Add(cluster.Store))
	before := s.commit("invoice/1", "a")
	mistaken.Advertise = owner.Addr()
	s.must(mistaken.Start())
	s.eventually("the owner has its address back", func() bool { return strings.Contains(mistaken.LogTail(), "wrong --advertise") })
	s.eventually("the other has been removed", func() bool {
		log := mistaken.LogTail()
		if strings.Contains(log, rejoins) {
			s.Fatalf("it has taken the address again:\n%s", log)
		}
		return strings.Contains(log, waits)
	})
	after := s.commit("invoice/2", "b")
	s.same(s.feed("from=0").past(after[0].TS), before, after)

	owner.Kill()
	owner.Advertise = strings.Replace(owner.Listen, "127.0.0.1", "localhost", 1)
	s.must(owner.Start())
	s.eventually("the address is free, and it joins", func() bool { return strings.Contains(mistaken.LogTail(), rejoins) })
}

func TestAStoreGetsItsAddressBackFromOneThatIsGivenUp(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	mistaken, owner := s.Stores[1], s.Stores[2]
	before, id := s.commit("invoice/1", "a"), s.storeID(mistaken)
	s.must(s.WaitReady(s.context()))
	mistaken.Kill()
	mistaken.Advertise = owner.Addr()
	s.must(mistaken.Start())
	s.eventually("the owner says so", func() bool { return strings.Contains(owner.LogTail(), "rangefeed store lost") })
	mistaken.Kill()
	s.eventually("the other is given up", func() bool { return s.command("store", "lost", fmt.Sprint(id)).Run() == nil })
	after := s.commit("invoice/2", "b")
	s.same(s.feed("from=0").past(after[0].TS), before, after)
}

func TestAStoreGetsItsAddressBackFromADeadOneUnasked(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--repair-after=4s"}}})
	mistaken, owner := s.Stores[1], s.Stores[2]
	s.commit("invoice/1", "a")
	s.must(s.WaitReady(s.context()))
	mistaken.Kill()
	mistaken.Advertise = owner.Addr()
	s.must(mistaken.Start())
	s.eventually("the owner says so", func() bool { return strings.Contains(owner.LogTail(), "wrong --advertise") })
	mistaken.Kill()
	died := s.now()

	goesOn, late := func() bool { return s.status().Captures[0].Checkpoint > died+8000<<18 }, s.after(died, 12*time.Second)
	s.eventually("the checkpoint goes on, or is late", func() bool { return goesOn() || late() })
	if !goesOn() {
		t.Errorf("the checkpoint still waits after three times --repair-after:\n%s", s.rangefeed(0, "status"))
	}
}
