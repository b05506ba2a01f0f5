// Package hostile sends a cluster what no honest client would. It has only tests.
//
// Each decoder has a fuzz test beside it. The fuzz tests here are for what the
// handlers then do with a request that is well formed and makes no sense, and
// their cluster runs inside the test.
//
// The other tests hold real processes to promise 12, with only the calls that the
// writer's role allows: no writer can stop a node, make it hold memory without
// bound, or change a closed interval.
package hostile
