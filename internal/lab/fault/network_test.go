package fault

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// pair returns the two ends of a connection from a to b through the network.
func pair(t *testing.T) (n *Network, a, b net.Conn) {
	n = NewNetwork(func(net.Conn) string { return "a" })
	t.Cleanup(n.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	front, err := n.Front("b", listener.Addr().String())
	if err == nil {
		a, err = net.Dial("tcp", front)
	}
	if err == nil {
		b, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return n, a, b
}

func expectRead(t *testing.T, conn net.Conn, want error) {
	t.Helper()
	patience := time.Minute
	if errors.Is(want, os.ErrDeadlineExceeded) {
		patience = 200 * time.Millisecond
	}
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, want) {
		t.Fatalf("read: got %v, want %v", err, want)
	}
}

func TestCutIsSilentAndOneWay(t *testing.T) {
	n, a, b := pair(t)
	lift := n.Apply(Rule{From: []string{"a"}, To: []string{"b"}, Cut: true})
	_, _ = a.Write([]byte{1})
	_, _ = b.Write([]byte{2})
	expectRead(t, a, nil)
	_ = a.Close()
	expectRead(t, b, os.ErrDeadlineExceeded)
	lift()
	expectRead(t, b, nil)
	expectRead(t, b, io.EOF)
}

func TestDiallerIsFoundByItsSocket(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs Linux")
	}
	_, _, b := pair(t)
	socket, err := diallingSocket(b)
	if err != nil || !holds(os.Getpid(), socket) || holds(os.Getppid(), socket) {
		t.Fatalf("got %q, %v", socket, err)
	}
}

func TestRefusedAddressComesBack(t *testing.T) {
	n, a, _ := pair(t)
	reopen := n.Refuse("b")
	if _, err := net.Dial("tcp", a.RemoteAddr().String()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("got %v", err)
	}
	if err := reopen(); err != nil {
		t.Fatal(err)
	}
	again, err := net.Dial("tcp", a.RemoteAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	_ = again.Close()
}
