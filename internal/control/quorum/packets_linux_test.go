package quorum

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func segmentBytes(t *testing.T, conn net.Conn) (size int) {
	socket, err := conn.(*net.TCPConn).SyscallConn()
	check(t, err)
	check(t, socket.Control(func(fd uintptr) { size, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG) }))
	check(t, err)
	return size
}

func TestANodeThatSeesNothingCommittedHasItsPeersSendSmallPackets(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	stopAll(nodes[1:]...)
	address := nodes[0].cfg.PeerListen
	earlier, err := net.Dial("tcp", address)
	check(t, err)
	defer earlier.Close()
	check(t, earlier.SetDeadline(time.Now().Add(time.Minute)))
	_, err = fmt.Fprintf(earlier, "GET %s HTTP/1.1\r\nHost: peer\r\n\r\n", helloPath)
	check(t, err)
	// On a very crowded machine the packets may have shrunk already.
	if segmentBytes(t, earlier) > smallSegmentBytes {
		if _, err := io.Copy(io.Discard, earlier); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("a connection with large packets, which may hang, was not reset: %v", err)
		}
	}
	later, err := net.Dial("tcp", address)
	check(t, err)
	defer later.Close()
	if size := segmentBytes(t, later); size > smallSegmentBytes {
		t.Errorf("a new connection has segments of %d bytes", size)
	}
}

func TestANodeThatSeesNothingCommittedHangsUpOnPeersWhoseResetsAreLost(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	nodes[2].stop()
	// Neither listener ever accepts, answers or resets.
	dialSilent := func(address string) net.Conn {
		silent, err := net.Listen("tcp", address)
		check(t, err)
		t.Cleanup(func() { _ = silent.Close() })
		conn, err := net.Dial("tcp", silent.Addr().String())
		check(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	toPeer, toOther := dialSilent(nodes[2].cfg.PeerListen), dialSilent("127.0.0.1:0")
	nodes[0].writeHold() // So the standstill begins after those were made.
	nodes[1].stop()
	check(t, toPeer.SetDeadline(time.Now().Add(time.Minute)))
	if _, err := toPeer.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a connection to a peer, which may hang, was not ended: %v", err)
	}
	if _, err := toOther.Write([]byte("x")); err != nil {
		t.Errorf("a connection to another port was ended: %v", err)
	}
}
