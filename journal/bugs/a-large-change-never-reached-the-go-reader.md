# A large change never reached the Go reader

**Found by** a tester of the core, who narrowed the links of real processes.

**Symptom.** Write a value of 4 MiB to one key twice. Limit what capture sends to the reader to 3 Mbit/s, and run `rangefeed tail --before` over the second commit.
In two runs of two it had printed no change after two minutes, and said that the node was silent. `curl` read the same feed in 32 s. At 2 Mbit/s it happened without `--before` too. The sinks use the same reader.

**Cause.** The watchdog in `client/stream.go` waits for a whole message, although `Config.Silence` is described as the time for which a node may send nothing.
The time doubles with each failure, but only up to 16 times its setting. So a message that needs over 16 s is begun again for ever.

**Fix.** The bytes that arrive on a connection are a sign of life for its only stream, for up to 128 silences. If it has several, the bytes could be another's, and hide one that is dead. That stream then begins again on a connection of its own.
A caller that gives `Config.Dial` may have a dialer which we must not replace. A client also has only four such connections. For those cases the time goes on doubling, up to 1,024 times its setting, as long as a node accepts the feed each time.

**Cost.** Where streams share a connection, a long message is sent twice. With `Config.Dial` each long message takes about three times as long as the link needs.

**Tests.** `TestALargeValueReachesTheGoReaderOverANarrowLink` in `internal/lab/conformance`, and both tests of `narrow_link_test.go` in `internal/capture/serve`.
