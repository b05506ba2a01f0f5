# A flood kept a node from stopping

**Symptom.** One client sent HTTP/2 settings on 3,000 connections to a node that had one core. The node kept serving, but after SIGTERM it had not stopped in 10 s, and was killed. That was so for every role.

**Cause.** A wait for a [turn](floods-of-calls-and-frames-starved-stores-and-capture.md) ended when the node began to stop, and the connection was then read as if it had had one. So the whole flood was let in at once,
and the goroutines that were to close the connections waited behind it.

**Fix.** A node that is stopping gives no turns, and closes a connection that needs one. Each role now stops in 0.1 to 0.3 s under the same flood.

**Cost.** A client's request that needs a turn just as the node stops gets a closed connection or 503. The node was about to cancel it anyway.

**Tests.** `TestANodeThatIsStoppingReadsNoMoreOfAFlood` in `internal/node`.
