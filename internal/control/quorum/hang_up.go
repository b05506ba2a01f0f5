package quorum

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// hangUp ends the connections that this process has made to some peers' ports, since their resets may be lost.
// etcd dials with no timeout and no hook, so those can be found only among the open files.
func hangUp(ctx context.Context, addresses []string, spare func(fd int) bool) {
	peers := resolve(ctx, addresses)
	files, _ := os.ReadDir("/proc/self/fd") // Without the list, the peers' resets must do.
	for _, file := range files {
		fd, err := strconv.Atoi(file.Name())
		if err != nil || !slices.Contains(peers, remoteOf(fd)) {
			continue
		}
		// Its owner may close it meanwhile, and the number go to another. A copy stays what it is.
		if fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			if slices.Contains(peers, remoteOf(fd)) && !spare(fd) {
				_ = unix.Shutdown(fd, unix.SHUT_RDWR) // It fails only if already ended.
			}
			_ = unix.Close(fd)
		}
	}
}

func spareNone(int) bool { return false }

// redialAfterCuts replaces etcd's connections to a peer that is heard again. TCP would go on only after about as long as the
// cut has lasted, and till then the two could elect nobody. It spares those that flow, since a copy of the database may be what kept the hellos away.
func (q *Quorum) redialAfterCuts(ctx context.Context) {
	const minCut = time.Second
	for heardAt := map[string]time.Time{}; sleep.For(ctx, helloInterval); {
		for _, peer := range q.others() {
			last, at := heardAt[peer], q.hearing(peer).at
			if heardAt[peer] = at; !last.IsZero() && at.Sub(last) >= minCut {
				hangUp(ctx, []string{peer}, flowing)
			}
		}
	}
}

// hangUpOnSilentPeers goes on until ctx ends. etcd does not stop while it waits for a peer's version, which it does for over five seconds each.
func (q *Quorum) hangUpOnSilentPeers(ctx context.Context) {
	const interval = 100 * time.Millisecond
	for sleep.For(ctx, interval) {
		hangUp(ctx, slices.DeleteFunc(slices.Clone(q.others()), func(peer string) bool { return q.hearing(peer).fresh() }), spareNone)
	}
}

// resolve leaves out a peer whose name cannot be looked up, and so could not be dialled again.
func resolve(ctx context.Context, addresses []string) (peers []netip.AddrPort) {
	for _, peer := range addresses {
		host, service, _ := net.SplitHostPort(peer)
		port, _ := strconv.ParseUint(service, 10, 16)
		ctx, cancel := context.WithTimeout(ctx, helloTimeout)
		ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		cancel()
		for _, ip := range ips {
			peers = append(peers, netip.AddrPortFrom(ip.Unmap().WithZone(""), uint16(port)))
		}
	}
	return peers
}

// remoteOf returns the zero address for a file that is no connection.
func remoteOf(fd int) netip.AddrPort {
	address, _ := unix.Getpeername(fd)
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr).Unmap(), uint16(a.Port))
	}
	return netip.AddrPort{}
}
