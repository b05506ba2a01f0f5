package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	maxPortTries = 1000
	// minPorts leaves room for many clusters at once.
	minPorts = 2000
	markWait = time.Second
)

// A portRange includes both its ends.
type portRange struct{ low, high int }

// outgoingPorts returns the ports from which the kernel makes connections.
var outgoingPorts = sync.OnceValue(func() portRange {
	var r portRange
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &r.low, &r.high); err != nil {
		return portRange{32768, 65535} // This covers the defaults of other systems.
	}
	return r
})

// listeningPorts keeps clear of the outgoing ones. A connection could otherwise
// take a node's port before the node listens on it, or while it restarts.
func listeningPorts(outgoing portRange) portRange {
	usual := portRange{12000, 31999} // Few services have a fixed port here.
	for _, r := range []portRange{{usual.low, min(usual.high, outgoing.low-1)}, {outgoing.high + 1, 65535}, {1024, outgoing.low - 1}} {
		if r.high-r.low >= minPorts {
			return r
		}
	}
	return usual // Connections may take nearly any port, so no choice is safe.
}

// A portBook remembers which address each name was given.
//
// It holds the UDP twin of every TCP port. That marks the port as taken for
// the other clusters on this machine while its node is down, and the kernel
// drops the mark however this process ends. Only even ports are handed out, since
// the next UDP port marks one that is kept for a cluster which has been closed.
type portBook struct {
	path  string
	addrs map[string]string
	marks []net.PacketConn
}

func newPortBook(dir string) *portBook {
	return &portBook{path: filepath.Join(dir, "addresses.json")}
}

func (b *portBook) load() error {
	b.addrs = map[string]string{}
	data, err := os.ReadFile(b.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(data, &b.addrs)
	}
	if err != nil {
		return fmt.Errorf("read the cluster's addresses from %s: %w", b.path, err)
	}
	return nil
}

func (b *portBook) save() error {
	data, err := json.MarshalIndent(b.addrs, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(b.path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(b.path+".new", b.path)
}

func (b *portBook) address(name string) (string, error) {
	if addr, ok := b.addrs[name]; ok {
		if err := briefly(func() error { return b.claim(addr) }); err != nil {
			return "", fmt.Errorf("%s needs its old address back; is this cluster running already? %w", name, err)
		}
		return addr, nil
	}
	addr, err := b.claimAny()
	if err == nil {
		b.addrs[name] = addr
	}
	return addr, err
}

func (b *portBook) claimAny() (addr string, err error) {
	ports := listeningPorts(outgoingPorts())
	for range maxPortTries {
		addr = fmt.Sprintf("127.0.0.1:%d", (ports.low+1+rand.IntN(ports.high-ports.low-1))&^1)
		if err = b.claimNew(addr); err == nil {
			return addr, nil
		}
	}
	return "", fmt.Errorf("find a free port: %w", err)
}

// claimNew claims an address that nobody has, or keeps.
func (b *portBook) claimNew(addr string) error {
	probe, err := markKept(addr)
	if err != nil {
		return err
	}
	return errors.Join(probe.Close(), b.claim(addr))
}

// briefly tries to take a mark for up to markWait. Another process may be probing
// it, and a child that is being forked holds even a closed one until it has started.
func briefly(try func() error) error {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if err := try(); err == nil || time.Since(began) > markWait {
			return err
		}
	}
}

func markKept(addr string) (net.PacketConn, error) {
	next, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return nil, err
	}
	next.Port++
	return net.ListenUDP("udp", next)
}

// KeepAddresses keeps other clusters from taking the addresses of the one in dir, while
// it is closed and until release is called. Call it while that cluster is still open.
func KeepAddresses(dir string) (release func(), err error) {
	b := newPortBook(dir)
	if err := b.load(); err != nil {
		return nil, err
	}
	for _, addr := range b.addrs {
		err := briefly(func() error {
			mark, err := markKept(addr)
			if err == nil {
				b.marks = append(b.marks, mark)
			}
			return err
		})
		if err != nil {
			b.release()
			return nil, err
		}
	}
	return b.release, nil
}

func (b *portBook) claim(addr string) error {
	mark, err := net.ListenPacket("udp", addr)
	if err != nil {
		return err
	}
	// Dialling, unlike listening, leaves no socket that a child being forked
	// at this moment could keep bound until it has started.
	if conn, err := net.Dial("tcp", addr); err == nil {
		return errors.Join(fmt.Errorf("%s is in use", addr), conn.Close(), mark.Close())
	}
	b.marks = append(b.marks, mark)
	return nil
}

func (b *portBook) release() {
	for _, mark := range b.marks {
		_ = mark.Close()
	}
	b.marks = nil
}

// ReserveAddress returns a loopback address for a server beside a cluster,
// which nothing else will take until it is released.
func ReserveAddress() (addr string, release func(), err error) {
	var b portBook
	addr, err = b.claimAny()
	return addr, b.release, err
}
