# A large change never reached the Go reader

**Found by** a tester of the core, who narrowed the links of real processes.

**Symptom.** Write a value of 4 MiB to one key twice. Limit what capture sends to the reader to 3 Mbit/s, and run `rangefeed tail --before` over the second commit.
In two runs of two it had printed no change after two minutes, and said that the node was silent. `curl` read the same feed in 32 s. At 2 Mbit/s it happened without `--before` too. The sinks use the same reader.

**Cause.** The watchdog in `client/stream.go` waits for a whole message, although `Config.Silence` is described as the time for which a node may send nothing.
The time doubles with each failure, but only up to 16 times its setting. So a message that needs over 16 s is begun again for ever.

**Fix, not yet made.** Take the bytes that arrive on the connection for a sign of life, or let the time go on doubling while bytes arrive.

**Tests.** `TestALargeValueReachesTheGoReaderOverANarrowLink` in `internal/lab/conformance` is expected to fail.
