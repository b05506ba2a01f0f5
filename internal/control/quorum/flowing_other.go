//go:build !linux

package quorum

func flowing(int) bool { return false }
