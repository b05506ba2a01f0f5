//go:build !cgo

package engine

const cacheIsInC = false
