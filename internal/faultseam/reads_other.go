//go:build !linux

package faultseam

import "time"

// readCachedOrWait cannot ask the page cache here, so every read counts as a miss.
func readCachedOrWait(_ uintptr, _ []byte, _ int64, delay time.Duration) (read bool) {
	time.Sleep(delay)
	return false
}
