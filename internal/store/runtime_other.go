//go:build !linux

package store

func relaxTimers() {}
