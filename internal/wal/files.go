package wal

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// nameFormat takes a file's sequence number and its salt.
const nameFormat = "%016x-%016x.log"

type file struct {
	sequence, salt uint64
	handle         vfs.File // Nil unless open for writing.
	last           uint64   // Its last record, or 0.
	offset, size   int64
}

func (f *file) name() string { return fmt.Sprintf(nameFormat, f.sequence, f.salt) }

func (f *file) close() error {
	if f == nil || f.handle == nil {
		return nil
	}
	handle := f.handle
	f.handle = nil
	return handle.Close()
}

func (l *Log) path(f *file) string { return l.cfg.FS.PathJoin(l.cfg.Dir, f.name()) }

// list returns the log's files, oldest first.
func (l *Log) list() (files []*file, err error) {
	names, err := l.cfg.FS.List(l.cfg.Dir)
	slices.Sort(names)
	for _, name := range names {
		f := &file{}
		if _, err := fmt.Sscanf(name, nameFormat, &f.sequence, &f.salt); err == nil && name == f.name() {
			files = append(files, f)
		}
	}
	return files, err
}

// load reads a file into buf, and makes its last frame durable. The last process may have left
// that with the kernel, and what is built on it must not outlast it in a power cut. A sync alone
// will not do: after one has failed, the kernel may keep the frame and never write it.
func (l *Log) load(f *file, buf []byte) (data []byte, err error) {
	handle, err := l.cfg.FS.OpenReadWrite(l.path(f), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, handle.Close()) }()
	if data, err = readAll(handle, buf); err != nil {
		return nil, err
	}
	f.size = int64(len(data))
	l.bytes.Add(f.size)
	var at int
	var last []byte
	for offset, frame := range frames(data, f.salt) {
		at, last = offset, frame
	}
	if last == nil {
		return data, nil
	}
	if _, err := handle.WriteAt(bytes.Clone(last), int64(at)); err != nil { // A write may change what it is given.
		return nil, err
	}
	return data, handle.SyncData()
}

// peek reads a file into buf.
func (l *Log) peek(f *file, buf []byte) ([]byte, error) {
	handle, err := l.cfg.FS.Open(l.path(f))
	if err != nil {
		return nil, err
	}
	data, err := readAll(handle, buf)
	return data, errors.Join(err, handle.Close())
}

func readAll(handle vfs.File, buf []byte) ([]byte, error) {
	info, err := handle.Stat()
	if err != nil || info.Size() == 0 {
		return buf[:0], err
	}
	data := slices.Grow(buf[:0], int(info.Size()))[:info.Size()]
	_, err = handle.ReadAt(data, 0)
	return data, err
}

// prepare makes a file to write to, out of a spare one if there is any.
func (l *Log) prepare() (f *file, err error) {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // It never fails.
	l.sequence++
	f = &file{sequence: l.sequence, salt: binary.BigEndian.Uint64(salt[:])}
	if len(l.spares) > 0 {
		spare := l.spares[0]
		l.spares, f.size = l.spares[1:], spare.size
		f.handle, err = l.cfg.FS.ReuseForWrite(l.path(spare), l.path(f), vfs.WriteCategoryUnspecified)
	} else {
		f.handle, err = l.cfg.FS.Create(l.path(f), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	_ = f.handle.Preallocate(0, l.cfg.FileBytes) // Not every file system can, and a full one fails the write.
	if err := l.dir.Sync(); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

// Tidy gives up the files that have only records below from, and gets the next file ready.
// No later Open may ask for those records, not even after a power cut.
func (l *Log) Tidy(from uint64) error {
	l.tidying.Lock()
	defer l.tidying.Unlock()
	return l.tidy(from, l.cfg.SpareFiles)
}

// Shrink is Tidy that also gives back the space of the files that are kept for reuse.
func (l *Log) Shrink(from uint64) error {
	l.tidying.Lock()
	defer l.tidying.Unlock()
	for range 2 { // The current file and the next may both be reused ones.
		l.syncing.Lock()
		l.rotate()
		l.syncing.Unlock()
		if err := l.tidy(from, 0); err != nil {
			return err
		}
	}
	return nil
}

// maxGrowth is how many times Config.FileBytes a file may take and still be reused.
const maxGrowth = 3

func (l *Log) tidy(from uint64, spareFiles int) error {
	l.mu.Lock()
	full, ready := slices.Clone(l.full), l.next != nil
	l.full = slices.DeleteFunc(l.full, func(f *file) bool { return f.last < from })
	l.mu.Unlock()

	for _, f := range full {
		if err := f.close(); err != nil {
			return err
		}
		if f.last < from {
			l.spares = append(l.spares, f)
		}
	}
	// The first is the next to be reused. One that a burst has made very large would keep its size, even through Shrink.
	for ; len(l.spares) > spareFiles || len(l.spares) > 0 && l.spares[0].size > maxGrowth*l.cfg.FileBytes; l.spares = l.spares[1:] {
		if err := l.cfg.FS.Remove(l.path(l.spares[0])); err != nil {
			return err
		}
		l.bytes.Add(-l.spares[0].size)
	}
	if ready {
		return nil
	}
	next, err := l.prepare()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.next = next
	return err
}
