package shard

import (
	"sync"
	"time"
)

const (
	// readerCost is a few times what a core needs to send one reader a checkpoint.
	readerCost = 100 * time.Microsecond
	// A reader that has asked for nothing in a whole crowdPeriod has stalled, and costs nothing.
	crowdPeriod = time.Second
)

// A Crowd counts a shard's readers, to set the pace of their checkpoints. It is safe for concurrent use.
type Crowd struct {
	cores int
	began time.Time

	mu     sync.Mutex
	open   int64
	period int64
	asked  [2]int64 // How many have asked in this period, and in the last.
}

// Crowd returns the count of the shard's readers.
func (s *Shard) Crowd() *Crowd { return s.crowd }

// A Member is one reader of a [Crowd]. It is not safe for concurrent use.
type Member struct {
	crowd  *Crowd
	period int64 // The last in which it was counted.
}

// Join adds a reader, which must leave in the end.
func (c *Crowd) Join() Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open++
	return Member{crowd: c, period: -1}
}

// Leave takes the reader out.
func (m *Member) Leave() {
	m.crowd.mu.Lock()
	defer m.crowd.mu.Unlock()
	m.crowd.open--
}

// Ask notes that the reader is ready for more.
func (m *Member) Ask() {
	c := m.crowd
	if m.period == c.present() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ageLocked()
	m.period = c.period
	c.asked[0]++
}

// Size returns how many readers there are, stalled or not.
func (c *Crowd) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open
}

// Rest is the least time between two checkpoints at which the cores can send each to every reader that wants it.
// With more of them a crowd would fall ever further behind, and leave no time for the stores' streams.
func (c *Crowd) Rest() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ageLocked()
	// Any number may have come and gone within one period.
	return time.Duration(min(c.open, max(c.asked[0], c.asked[1]))) * readerCost / time.Duration(c.cores)
}

func (c *Crowd) present() int64 { return int64(time.Since(c.began) / crowdPeriod) }

func (c *Crowd) ageLocked() {
	switch now := c.present(); now {
	case c.period:
	case c.period + 1:
		c.period, c.asked = now, [2]int64{0, c.asked[0]}
	default:
		c.period, c.asked = now, [2]int64{}
	}
}
