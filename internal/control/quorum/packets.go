package quorum

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// smallSegmentBytes, with its headers, fits the least MTU that IPv6 allows, and so any tunnel.
	smallSegmentBytes = 1200
	// smallPacketsAfter leaves a leader the time to yield, which is the better cure if only its own packets are lost.
	smallPacketsAfter = 8 * time.Second
)

// shrinkPacketsIfStuck has the peer port use small packets, in both directions, once the commit index
// has stood still for long. If two nodes lose large packets, no quorum can pass on a large entry, whoever leads.
// Control says so little that there is no need ever to go back.
func (q *Quorum) shrinkPacketsIfStuck(ctx context.Context, committed func() uint64) {
	const looks = 8
	for last, still := committed(), 0; still < looks; still++ {
		if !sleep.For(ctx, smallPacketsAfter/looks) {
			return
		}
		if now := committed(); now != last {
			last, still = now, -1
		}
	}
	// A system that refuses this is no worse off than without it.
	if socket, err := q.port.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallSegmentBytes)
		})
	}
	q.porter.resetAll() // The size is agreed when a connection is made.
}
