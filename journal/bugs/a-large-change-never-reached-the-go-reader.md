# A large change never reached the Go reader

**Found by** a tester of the core, who narrowed the links of real processes.

**Symptom.** Write a value of 4 MiB to one key twice. Limit what capture sends to the reader to 3 Mbit/s, and run `rangefeed tail --before` over the second commit.
In two runs of two it had printed no change after two minutes, and said that the node was silent. `curl` read the same feed in 32 s. At 2 Mbit/s it happened without `--before` too. The sinks use the same reader.

**Cause.** The watchdog in `client/stream.go` waits for a whole message, although `Config.Silence` is described as the time for which a node may send nothing.
The time doubles with each failure, but only up to 16 times its setting. So a message that needs over 16 s is begun again for ever.

**Fix.** After a silence, the next stream gets a connection of its own, on which any byte is a sign of life. On the shared connection the bytes could be another call's, and hide a stream that is dead.
A caller that gives `Config.Dial` may have a dialer which we must not replace. For that case the time goes on doubling, up to 1,024 times its setting, as long as a node accepts the feed each time.

**Cost.** One silence and one new connection before the first long message. With `Config.Dial` each long message takes about three times as long as the link needs.

**Tests.** `TestALargeValueReachesTheGoReaderOverANarrowLink` in `internal/lab/conformance`, and `TestAReaderWithADialerOfItsOwnGetsAChangeThatIsLongForItsLink` in `internal/capture/serve`.
