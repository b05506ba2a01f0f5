// Package streamtest holds the tests that need both ends of the path from store
// to capture: publisher with subscriber, and history with backfill.
//
// The stores here are a model. They have real engines and no Raft, so a test
// can split, depose and collect at exactly the moment that it wants.
package streamtest
