// Package hostile fuzzes the ports of a whole cluster, which runs inside the test.
// It has only tests.
//
// Each decoder has a fuzz test beside it. These are for what the handlers then do
// with a request that is well formed and makes no sense.
package hostile
