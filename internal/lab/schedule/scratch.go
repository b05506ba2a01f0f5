//go:build linux

package main

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	memoryDir = "/dev/shm"
	// memoryPerCore is the room that the tests' files need there. A container often has far less, and then they use the disk.
	memoryPerCore = 1 << 30
)

// scratch has the directories of one run.
type scratch struct{ disk, memory, binaries string }

func makeScratch(cores int) (s scratch, err error) {
	if s.disk, err = openDir(os.TempDir()); err != nil {
		return s, err
	}
	s.memory, s.binaries = s.disk, filepath.Join(s.disk, "bin")
	var fs unix.Statfs_t
	if unix.Statfs(memoryDir, &fs) == nil && fs.Flags&unix.ST_NOEXEC == 0 && fs.Bavail*uint64(fs.Bsize) >= uint64(cores)*memoryPerCore {
		s.memory, err = openDir(memoryDir)
	}
	return s, err
}

// openDir makes a directory that other users can pass through, since PostgreSQL runs as one.
// Its name is short, to leave room in the paths of sockets.
func openDir(parent string) (string, error) {
	dir, err := os.MkdirTemp(parent, "t")
	if err != nil {
		return "", err
	}
	return dir, os.Chmod(dir, os.ModeSticky|0o777)
}

func (s scratch) remove() error { return errors.Join(os.RemoveAll(s.disk), os.RemoveAll(s.memory)) }
