//go:build !linux

package store

import "time"

func relaxTimers() {}

func adviseHugePages(int64) {}

func nap(d time.Duration) { time.Sleep(d) }
