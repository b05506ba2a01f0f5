package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// Slots is the number of slots among which every group divides its keys.
const Slots = pb.GroupSlots

// reportPatience leaves time within a lease for a second capture node. One that cannot reach control answers only after the group has dropped the worker.
const reportPatience = pb.GroupLease / 2

// A Group says which consumer group to join. All its workers must give the same Keys, Parts and Separator.
type Group struct {
	// Name is a consumer's name. [Client.Consumer] gives the group's checkpoint, and [Client.DeleteConsumer] deletes the group.
	Name string
	// Keys may have no Partition.
	Keys Keys
	// IfNew is where the group begins if its name does not exist. It cannot be BeginWithRolling.
	IfNew Beginning
	// Parts, unless it is 0, gives one slot to all the keys that begin with the same so many parts. Each part ends with the Separator,
	// which defaults to "/". With 2, the keys under "load/acme/" stay together, and so do the transactions among them.
	Parts     int
	Separator string

	crew Crew // If this is one.
}

func (g Group) keyPart() *pb.KeyPart {
	if g.Parts != 0 {
		g.Separator = cmp.Or(g.Separator, "/")
	}
	return &pb.KeyPart{Parts: uint32(g.Parts), Separator: []byte(g.Separator)}
}

// SlotOf returns the slot of a key. Without Parts, slot I is the [Partition] I/64.
func (g Group) SlotOf(key []byte) int { return int(g.keyPart().SlotOf(key)) }

// An Assignment is the slots that a worker owns for a while.
type Assignment struct {
	// Epoch is above that of every earlier assignment of any of these slots. A destination that keeps the highest
	// that it has seen for each slot, and refuses lower ones, cannot be written to by a worker that has lost the slot.
	Epoch uint64
	// Slots ascend, and may be none.
	Slots []int

	message *pb.GroupAssignment
}

// A Standing is what a [Member] has last heard.
type Standing struct {
	Assignment
	// Yield says that the group wants a [Member.Yield] at the next checkpoint.
	Yield bool
	// Until then, the slots are sure to be nobody else's. It has passed from a Yield until the next Assignment.
	Until time.Time
	// Changed is closed when there is a later Standing.
	Changed <-chan struct{}
}

// A Member keeps a worker's place in a group, and reads nothing. Most programs want a [Worker] instead. It is safe for concurrent use.
type Member struct {
	client  *Client
	keys    *pb.FeedKeys
	hurried chan struct{}
	stop    context.CancelFunc
	stopped chan struct{}
	leave   func() error
	// absent, if it reports true, holds the reports back, so that the group drops the worker.
	absent func() bool

	mu       sync.Mutex
	next     *pb.GroupReport
	standing Standing
	changed  chan struct{}
	err      error
}

// JoinAsMember returns once the group has given the first Assignment.
func (c *Client) JoinAsMember(ctx context.Context, g Group) (*Member, error) {
	return c.joinAsMember(ctx, g, func() bool { return false })
}

// A Crew is a group for a program that divides its own work into slots, and keeps its own progress. It has no keys,
// takes no [Member.Done] and holds no history. It is no consumer, and lasts only as long as its members.
type Crew struct {
	Name string
	// Size is the number of slots, from 1 to [Slots]. Those that give another are another crew.
	Size int
	// WantsAll has the others yield every slot to this member, until it leaves. Several such take turns.
	WantsAll bool
}

// JoinCrew is JoinAsMember for a Crew.
func (c *Client) JoinCrew(ctx context.Context, crew Crew) (*Member, error) {
	if crew.Size < 1 || crew.Size > Slots {
		return nil, fmt.Errorf("a crew has 1 to %d slots, not %d", Slots, crew.Size)
	}
	return c.JoinAsMember(ctx, Group{Name: crew.Name, crew: crew})
}

func (c *Client) joinAsMember(ctx context.Context, g Group, absent func() bool) (*Member, error) {
	keys, err := g.Keys.encode()
	if err != nil {
		return nil, err
	}
	m := &Member{
		client: c, keys: keys, absent: absent, hurried: make(chan struct{}, 1), stopped: make(chan struct{}), changed: make(chan struct{}),
		next: &pb.GroupReport{Group: g.Name, Worker: rand.Uint64() | 1, KeyPart: g.keyPart(), IfNew: string(g.IfNew), CrewSize: uint32(g.crew.Size), WantsAll: g.crew.WantsAll},
	}
	if err := m.report(ctx, false); err != nil {
		return nil, err
	}
	running, stop := context.WithCancel(c.open)
	m.stop, m.leave = stop, sync.OnceValue(m.sayGoodbye)
	go m.run(running)
	return m, nil
}

func (m *Member) run(ctx context.Context) {
	defer close(m.stopped)
	var err error
	for err == nil && awaitOrEnd(ctx, m.hurried, time.After(pb.GroupReportEvery)) {
		if !m.absent() {
			err = m.report(ctx, false)
		}
	}
	if ctx.Err() != nil {
		err = ErrClosed
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.err = err
	close(m.changed)
}

func (m *Member) report(ctx context.Context, leave bool) error {
	var sentAt time.Time
	var a *pb.GroupAssignment
	patience := reportPatience
	err := counted(func(deletions uint64) (err error) {
		// Each try says what is true by then, and its lease runs from then.
		a, err = call(ctx, m.client, func(feed pb.FeedClient, ctx context.Context, _ struct{}, opts ...grpc.CallOption) (*pb.GroupAssignment, error) {
			m.mu.Lock()
			report := proto.CloneOf(m.next)
			m.mu.Unlock()
			report.Leave, report.Deletions, sentAt = leave, &deletions, time.Now()
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			patience = min(2*patience, maxSilenceFactor*reportPatience) // All nodes may be slow.
			return feed.ReportToGroup(ctx, &pb.FeedGroupReport{Report: report, Keys: m.keys}, opts...)
		}, struct{}{})
		return err
	})
	if err != nil || leave {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if a.GetNew() {
		m.client.cfg.Log.Warn("this group is new, and has acknowledged nothing yet; if its name is misspelt, remove it with `rangefeed consumer delete`",
			"group", m.next.Group, "from", a.GetFrom())
	}
	if a.GetEpoch() != m.next.Epoch {
		m.next.Epoch, m.next.Done, m.next.Yield = a.GetEpoch(), 0, false
		m.standing.Assignment = Assignment{Epoch: a.GetEpoch(), message: a}
		for _, slot := range a.GetSlots().GetSlots() {
			m.standing.Slots = append(m.standing.Slots, int(slot.GetIndex()))
		}
	}
	if m.standing.Yield = a.GetYield(); !m.next.Yield {
		m.standing.Until = sentAt.Add(pb.GroupLease)
	}
	close(m.changed)
	m.changed = make(chan struct{})
	return nil
}

// Standing returns the latest. An error is final.
func (m *Member) Standing() (Standing, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.standing
	s.Changed = m.changed
	return s, m.err
}

// Done says that the worker has finished the rows of that epoch's slots, and their changes at or below a checkpoint.
// It goes with the next report, unless the epoch has ended.
func (m *Member) Done(epoch uint64, checkpoint Timestamp) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if epoch == m.next.Epoch {
		m.next.Done = max(m.next.Done, uint64(checkpoint))
	}
}

// Yield says that the worker has stopped working on that epoch's slots. A new Assignment follows.
func (m *Member) Yield(epoch uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if epoch == m.next.Epoch && !m.next.Yield {
		m.next.Yield, m.standing.Until = true, time.Time{}
		raise(m.hurried)
	}
}

// Leave sends the last Done, and frees the slots at once. If that fails, or takes five seconds, the group frees them by itself.
func (m *Member) Leave() error { return m.leave() }

func (m *Member) sayGoodbye() error {
	m.stop()
	<-m.stopped
	if _, err := m.Standing(); !errors.Is(err, ErrClosed) {
		return nil // The group has refused it already.
	}
	ctx, cancel := context.WithTimeout(context.Background(), closePatience)
	defer cancel()
	return m.report(ctx, true)
}
