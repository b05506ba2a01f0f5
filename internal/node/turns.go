package node

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// Go has no priorities. Each call of a client is a goroutine that takes its turn beside the
// oracle's rounds and etcd's ticks, so enough calls stop those, and with them the checkpoint.
// Refusing does not help, since a refusal costs about as much as an answer.
//
// So in a flood, a control node lets in only so many bytes from clients for each round of the
// scheduler. The rest wait in their sockets, and the connections take turns. With cores to
// spare a round takes no time, and this holds nothing up.

const (
	// roundBytes is for each core, and is about 80 calls.
	roundBytes = 4 << 10
	turnBytes  = roundBytes / 2
	// Until clients together send more than this, nobody waits for a turn, if the node keeps up.
	calmBytesPerSecond, calmBurstBytes = 128 << 10, 32 << 10
)

type turns struct {
	calm  *calm
	round *semaphore.Weighted
}

func newTurns() *turns {
	return &turns{newCalm(), semaphore.NewWeighted(int64(roundBytes * runtime.GOMAXPROCS(0)))}
}

// read holds its share of a round only while it waits for a core, and never while it waits
// for the client. With a nil t there are no turns.
func (t *turns) read(ctx context.Context, p []byte, read func([]byte) (int, error)) (int, error) {
	if t == nil {
		return read(p)
	}
	n, err := read(p[:min(len(p), turnBytes)])
	if !t.calm.admits(n) && t.round.Acquire(ctx, int64(n)) == nil {
		runtime.Gosched()
		t.round.Release(int64(n))
	}
	return n, err
}
