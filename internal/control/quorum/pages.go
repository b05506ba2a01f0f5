package quorum

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// The layout of a page of etcd's database. Its header has the id, the kind, the number of elements, and
// the number of further pages that it runs on into. A bucket's value has its root, or 0 and a page of its own.
const (
	pageHeaderBytes, elementBytes, bucketHeaderBytes = 16, 16, 16

	branchPage, leafPage = 1, 2
	bucketElement        = 1
)

// A pageWalk checks that the pages of etcd's database form a tree. The database's own
// code trusts that, and would follow a cycle until the machine has no memory left.
type pageWalk struct {
	file      io.ReaderAt
	pageBytes uint64
	visited   []bool // For each page that the database says it has.
}

func (w pageWalk) visit(id uint64) error {
	var page []byte
	for more := uint64(0); ; more++ {
		if id >= uint64(len(w.visited))-more || w.visited[id+more] {
			return fmt.Errorf("page %d lies beyond the end, or is used twice", id+more)
		}
		w.visited[id+more] = true
		page = append(page, make([]byte, w.pageBytes)...)
		if _, err := w.file.ReadAt(page[more*w.pageBytes:], int64((id+more)*w.pageBytes)); err != nil {
			return err
		}
		if more == uint64(binary.NativeEndian.Uint32(page[12:])) {
			return w.visitElements(page)
		}
	}
}

func (w pageWalk) visitElements(page []byte) error {
	errMalformed := errors.New("a page is malformed")
	kind, count := binary.NativeEndian.Uint16(page[8:]), int(binary.NativeEndian.Uint16(page[10:]))
	if kind != leafPage && (kind != branchPage || count == 0) || pageHeaderBytes+count*elementBytes > len(page) {
		return errMalformed
	}
	for i := range count {
		element := page[pageHeaderBytes+i*elementBytes:]
		field := func(n int) uint64 { return uint64(binary.NativeEndian.Uint32(element[4*n:])) }
		child := binary.NativeEndian.Uint64(element[8:])
		if kind == leafPage {
			if field(0)&bucketElement == 0 {
				continue
			}
			start := field(1) + field(2) // The key's offset and length. The value's length follows.
			if field(3) < bucketHeaderBytes || start+field(3) > uint64(len(element)) {
				return errMalformed
			}
			bucket := element[start : start+field(3)]
			if child = binary.NativeEndian.Uint64(bucket); child == 0 {
				if own := bucket[bucketHeaderBytes:]; len(own) < pageHeaderBytes || binary.NativeEndian.Uint16(own[8:]) != leafPage {
					return errMalformed
				}
				continue
			}
		}
		if err := w.visit(child); err != nil {
			return err
		}
	}
	return nil
}
