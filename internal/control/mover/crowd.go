package mover

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A move is ten steps in a row, each of a few round trips, so the time of a scatter follows from how many moves it makes at once.
// But while a move lasts, its six stores are each other's peers. With too many at once, every store of a large cluster
// has a hundred peers, and little time left to finish any. The moves then take longer, which shows where the limit is.

const (
	// One request makes fewMoves at a time, or one for each store while they usually take less than quickMove.
	fewMoves  = 128
	quickMove = 750 * time.Millisecond
	// Each move counts for one part in moveWeight of what is usual.
	moveWeight = 64
)

// A crowd bounds the moves of one scatter.
type crowd struct {
	// Only one waits beyond the door, so that each judges by the moves that have ended meanwhile.
	door, places *semaphore.Weighted
	size         int64
	usual        atomic.Int64
}

func newCrowd(stores int) *crowd {
	size := int64(max(stores, fewMoves))
	return &crowd{door: semaphore.NewWeighted(1), places: semaphore.NewWeighted(size), size: size}
}

// enter waits until a move may begin.
func (c *crowd) enter(ctx context.Context) (leave func(), err error) {
	if err := c.door.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.door.Release(1)
	places := int64(1)
	if time.Duration(c.usual.Load()) >= quickMove {
		places = c.size / fewMoves
	}
	if err := c.places.Acquire(ctx, places); err != nil {
		return nil, err
	}
	began := time.Now()
	return func() {
		c.usual.Add((int64(min(time.Since(began), 4*quickMove)) - c.usual.Load()) / moveWeight)
		c.places.Release(places)
	}, nil
}
