// Package oddreaders tests capture against the writers' own record, on real processes.
//
// Readers ask for random keys, orders and windows over gRPC, HTTP and the Go client, and they stall
// and hang up. Capture has little memory and disk, so that most of them are served from the stores.
// Meanwhile nodes are killed and paused, ranges are reshaped, the horizon is forced and capture's files
// are spoilt. Every row, change, previous value, count and digest must be what was committed.
//
//	go test -tags integration ./internal/lab/oddreaders -v -seed 7 -duration 5m
package oddreaders
