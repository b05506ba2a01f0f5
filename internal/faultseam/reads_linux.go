package faultseam

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// readCachedOrWait fills p if the page cache has all of it. Otherwise it blocks its thread, as a read would.
func readCachedOrWait(fd uintptr, p []byte, offset int64, delay time.Duration) (read bool) {
	if n, _ := unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT); n == len(p) {
		return true
	}
	for left := unix.NsecToTimespec(int64(delay)); ; {
		if !errors.Is(unix.Nanosleep(&left, &left), unix.EINTR) {
			return false
		}
	}
}
