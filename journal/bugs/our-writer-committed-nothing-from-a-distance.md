# Our writer committed nothing from a distance

**Found by** a tester of the core, who put a delaying proxy between a writer and a healthy cluster.

**Symptom.** Give a writer a round trip of 300 ms to every node, open it with `client/kv`, and commit one small key after another. In three runs of three nothing committed in 40 s or more, and `rangefeed kv put` gave up at its timeout.
The same program with `txnkv.NewClient` committed every two seconds. The guarantees say that such a writer must commit, and `verify` checks that, but not through `client/kv`.

**Cause.** Once a request is 100 ms old, `checkHealth` in `client/kv/stores.go` dials the store afresh, and allows 500 ms for the answer. A new connection needs two round trips or more, so the check always fails, and the request is given up.
`tuneClient` allows the stock client's own check 500 ms too, so by our reading that never trusts the store again.
The proxy did not delay TCP's handshake. On a real link we expect the trouble to begin at about 170 ms, or 125 ms with TLS. The probe of `client.Admin` has the same limit.

**Fix.** Our check now allows 500 ms for each round trip, by taking any bytes for a sign of life. A silent store is given up as soon as before.

That left a round trip of 500 ms failing. And the stock client's check kept its limit, so a distant client never again used a store that had really failed once.
So `client/kv` now measures the round trip: to control when it opens, and to a store whenever a check of it is slow, even after that check has been given up. Any quicker reply lowers the figure.
Our own check and the limit on a write follow it for each store, and the stock client's limit is five times the farthest store's. A fixed longer limit would have delayed every failover from a silent store.

**Cost.** Nothing changes under 100 ms. Beyond that, a silent store is left later. The stock client's limit is one variable without a lock, so the race detector may report our change of it, in a distant client only.
At 600 ms a client's first transaction can still use up its time to live on look-ups, and abort cleanly.

**Tests.** `TestOurWriterCommitsWithARoundTripOf300Milliseconds`, `TestOurWriterCommitsWithARoundTripOf600MillisecondsToEveryNode` and `TestOurDistantWriterGoesOnAfterTheStoresHaveRestarted` in `internal/lab/conformance`.
