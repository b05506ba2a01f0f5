//go:build cgo

package engine

// cacheIsInC says that Pebble takes its cache and its memtables from C.
const cacheIsInC = true
