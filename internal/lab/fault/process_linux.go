package fault

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// diallingSocket returns the name, as /proc shows it, of the socket at the far
// end of a loopback connection. It asks the kernel as ss(8) does.
func diallingSocket(conn net.Conn) (string, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return "", err
	}
	defer unix.Close(fd)

	// The layouts are those of inet_diag_req_v2 and inet_diag_msg in sock_diag(7).
	const header, requestBytes, inodeOffset = unix.SizeofNlMsghdr, 56, 68
	src, dst := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	msg := make([]byte, header+requestBytes)
	binary.NativeEndian.PutUint32(msg, uint32(len(msg)))
	binary.NativeEndian.PutUint16(msg[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(msg[6:], unix.NLM_F_REQUEST)
	req := msg[header:]
	req[0], req[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.NativeEndian.PutUint32(req[4:], 1<<32-1) // In any state.
	binary.BigEndian.PutUint16(req[8:], uint16(src.Port))
	binary.BigEndian.PutUint16(req[10:], uint16(dst.Port))
	copy(req[12:], src.IP.To4())
	copy(req[28:], dst.IP.To4())
	binary.NativeEndian.PutUint64(req[48:], 1<<64-1) // With any cookie.
	if _, err := unix.Write(fd, msg); err != nil {
		return "", err
	}
	reply := make([]byte, 1024)
	n, err := unix.Read(fd, reply)
	if err != nil {
		return "", err
	}
	if n < header+inodeOffset+4 || binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return "", errors.New("the kernel does not know the socket")
	}
	return fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(reply[header+inodeOffset:])), nil
}

// holds reports whether the process has the socket open.
func holds(pid int, socket string) bool {
	dir := fmt.Sprintf("/proc/%d/fd", pid)
	entries, _ := os.ReadDir(dir) // A process that is gone holds nothing.
	for _, e := range entries {
		if target, _ := os.Readlink(filepath.Join(dir, e.Name())); target == socket {
			return true
		}
	}
	return false
}

// limitFiles makes the process's writes fail beyond an offset in any file.
func limitFiles(pid int, bytes uint64) error {
	var limit unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &limit); err != nil {
		return err
	}
	limit.Cur = min(bytes, limit.Max)
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil)
}
