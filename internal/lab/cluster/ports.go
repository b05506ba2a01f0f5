package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
)

// Ports come from below the range that kernels use for outgoing connections,
// one of which could otherwise take a node's port while the node restarts.
const (
	lowestPort   = 12000
	highestPort  = 32000
	maxPortTries = 1000
)

// A portBook remembers which address each name was given.
//
// It holds the UDP twin of every TCP port. That marks the port as taken for
// the other clusters on this machine while its node is down, and the kernel
// drops the mark however this process ends.
type portBook struct {
	path  string
	addrs map[string]string
	marks []net.PacketConn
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
		if err := b.claim(addr); err != nil {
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
	for range maxPortTries {
		addr = fmt.Sprintf("127.0.0.1:%d", lowestPort+rand.IntN(highestPort-lowestPort))
		if err = b.claim(addr); err == nil {
			return addr, nil
		}
	}
	return "", fmt.Errorf("find a free port: %w", err)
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
