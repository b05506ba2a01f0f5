package fault

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Gate makes a process's disk hang, from outside and without root. The kernel
// asks the gate, through seccomp, before each call that would wait for a device:
// a sync, a write in place, or the creation of a file. Appends and reads pass, as
// they would into and out of the kernel's cache.
type Gate struct {
	mu   sync.Mutex
	shut []string // Parts of paths.
}

// Shut holds the calls on files whose paths contain part, or all for "", until reopen.
func (g *Gate) Shut(part string) (reopen func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.shut = append(g.shut, part)
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		i := slices.Index(g.shut, part)
		g.shut = slices.Delete(g.shut, i, i+1)
	}
}

func (g *Gate) holds(c call) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(g.shut, func(part string) bool {
		path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", c.thread, c.args[0])) // A creation has none.
		return strings.Contains(path, part)
	})
}

// A call is the kernel's seccomp_notif, and an answer its seccomp_notif_resp.
type (
	call struct {
		id           uint64
		thread, _    uint32
		number, arch uint32
		_            uint64
		args         [6]uint64
	}
	answer struct {
		id, _    uint64
		_, flags uint32
	}
)

// Install puts the calling thread, and the processes that it starts, behind the gate
// for good. It suits cluster.Node.Confine.
func (g *Gate) Install() error {
	const load, equal, anyBit, verdict = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_JMP | unix.BPF_JSET, unix.BPF_RET
	const numberAt, openFlagsAt = 0, 32
	filter := []unix.SockFilter{
		{Code: load, K: numberAt},
		{Code: equal, K: unix.SYS_FSYNC, Jt: 5},
		{Code: equal, K: unix.SYS_FDATASYNC, Jt: 4},
		{Code: equal, K: unix.SYS_PWRITE64, Jt: 3},
		{Code: equal, K: unix.SYS_OPENAT, Jf: 3},
		{Code: load, K: openFlagsAt},
		{Code: anyBit, K: unix.O_CREAT, Jf: 1},
		{Code: verdict, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: verdict, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("%w: this kernel cannot make a disk hang (seccomp: %w)", errors.ErrUnsupported, errno)
	}
	go g.keep(int(fd))
	return nil
}

// keep answers the kernel until the thread and its processes have ended.
func (g *Gate) keep(fd int) {
	defer unix.Close(fd)
	// An ioctl fails if the call has been interrupted, and then it is made again.
	ioctl := func(request uintptr, arg unsafe.Pointer) bool {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(arg))
		return errno == 0
	}
	for waiting := []call{}; ; {
		events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		if _, _ = unix.Poll(events, int(watchEvery/time.Millisecond)); events[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var c call
		if events[0].Revents&unix.POLLIN != 0 && ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&c)) {
			waiting = append(waiting, c)
		}
		waiting = slices.DeleteFunc(waiting, func(c call) bool {
			if g.holds(c) {
				return false
			}
			ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer{id: c.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
			return true
		})
	}
}
