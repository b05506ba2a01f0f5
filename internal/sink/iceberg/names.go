package iceberg

import (
	"fmt"
	"math/rand/v2"
	"path"
	"regexp"
	"strconv"
)

// Some services take only the file names that Iceberg's own library makes, which are built around a UUID. So the sink's names are
// UUIDs of version 8, whose bits are its own to choose. A name says whose its files are, and which record was the last when they were begun.
// By these a sweep knows what has been abandoned.

// snapshotOwner stands in place of a partition, in the name of a file that only one record's snapshot needs.
const snapshotOwner = 0xffff

var namePattern = regexp.MustCompile(`[0-9a-f]{8}-([0-9a-f]{4})-8fee-8[0-9a-f]{3}-([0-9a-f]{12})`)

func newName(owner uint32, record uint64) string {
	return fmt.Sprintf("%08x-%04x-8fee-8%03x-%012x", rand.Uint32(), owner, rand.N(1<<12), record)
}

// nameIn returns the name in a file's path, or "" if the file is not the sink's.
func nameIn(file string) string { return namePattern.FindString(path.Base(file)) }

// parseName takes what nameIn has found.
func parseName(name string) (owner uint32, record uint64) {
	parts := namePattern.FindStringSubmatch(name)
	partition, _ := strconv.ParseUint(parts[1], 16, 32)
	record, _ = strconv.ParseUint(parts[2], 16, 64)
	return uint32(partition), record
}
