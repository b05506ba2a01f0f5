//go:build !linux

package store

func relaxTimers() {}

func adviseHugePages(int64) {}
