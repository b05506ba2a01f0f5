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
