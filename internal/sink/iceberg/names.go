package iceberg

import (
	"fmt"
	"math/rand/v2"
	"path"
	"regexp"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// Some services take only the file names that Iceberg's own library makes, which are built around a UUID. So the sink's names are
// UUIDs of version 8, whose bits are its own to choose. A name says which table and partition its files belong to, and which record
// was the last when they were begun. Tables can share a location, as a renamed one does with the next of its old name.

// snapshotOwner stands in place of a partition, in the name of a file that only one record's snapshot needs.
const snapshotOwner = 0xffff

// tagBit is added to the partition in the name of the deletes that it writes for a tag. No record lists those,
// so after a rollback, the sweep of a build that never wrote them would remove them if it took them for its own.
const tagBit = 0x8000

var (
	// anyName also matches the names of d2c6d7c4, which have "8fee" and say nothing of their table.
	anyName     = regexp.MustCompile(`[0-9a-f]{8}-[0-9a-f]{4}-8(fee|e[0-9a-f]{2})-8[0-9a-f]{3}-[0-9a-f]{12}`)
	stampedName = regexp.MustCompile(`^(.{8})-(.{4})-8e..-8...-...(.{9})$`)
)

// stamp begins the names of a table's files.
func (s *storage) stamp() string { return fmt.Sprintf("%08x", uint32(xxhash.Sum64String(s.uuid))) }

func (s *storage) newName(owner uint32, record uint64) string {
	return fmt.Sprintf("%s-%04x-8e%02x-8%03x-%03x%09x", s.stamp(), owner, rand.N(1<<8), rand.N(1<<12), rand.N(1<<12), record)
}

// nameIn returns the name in a file's path, or "" if the file is no sink's.
func nameIn(file string) string { return anyName.FindString(path.Base(file)) }

// parseName takes what nameIn has found, and reports whether that has this table's stamp.
func (s *storage) parseName(name string) (owner uint32, record uint64, stamped bool) {
	parts := stampedName.FindStringSubmatch(name)
	if parts == nil || parts[1] != s.stamp() {
		return 0, 0, false
	}
	partition, _ := strconv.ParseUint(parts[2], 16, 32)
	record, _ = strconv.ParseUint(parts[3], 16, 64)
	return uint32(partition), record, true
}
