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
	// redialAfter leaves a leader the time to yield, which is the better cure if only its own packets are lost.
	redialAfter = 8 * time.Second
)

// redialWhenStuck has the peers dial anew, and use small packets, whenever the commit index has stood still for long. etcd never
// replaces a connection that hangs, as after a cut or with a wrong MTU, and if two nodes have such, no other leader would help.
// It acts only once in each standstill, since a copy of the database may be on its way.
func (q *Quorum) redialWhenStuck(ctx context.Context, committed func() uint64) {
	const looks = 8
	for last, still := committed(), 0; sleep.For(ctx, redialAfter/looks); {
		if now := committed(); now != last {
			last, still = now, 0
		} else if still++; still == looks {
			q.shrinkPackets()
			q.porter.resetAll()
			hangUp(ctx, q.others(), spareNone)
		}
	}
}

// shrinkPackets limits the packets of later connections, in both directions. Control says
// so little that there is no need ever to go back. A system that refuses it is no worse off.
func (q *Quorum) shrinkPackets() {
	if socket, err := q.port.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallSegmentBytes)
		})
	}
}
