# Our writer committed nothing from a distance

**Found by** a tester of the core, who put a delaying proxy between a writer and a healthy cluster.

**Symptom.** Give a writer a round trip of 300 ms to every node, open it with `client/kv`, and commit one small key after another. In three runs of three nothing committed in 40 s or more, and `rangefeed kv put` gave up at its timeout.
The same program with `txnkv.NewClient` committed every two seconds. The guarantees say that such a writer must commit, and `verify` checks that, but not through `client/kv`.

**Cause.** Once a request is 100 ms old, `checkHealth` in `client/kv/stores.go` dials the store afresh, and allows 500 ms for the answer. A new connection needs two round trips or more, so the check always fails, and the request is given up.
`tuneClient` allows the stock client's own check 500 ms too, so by our reading that never trusts the store again.
The proxy did not delay TCP's handshake. On a real link we expect the trouble to begin at about 170 ms, or 125 ms with TLS. The probe of `client.Admin` has the same limit.

**Fix.** Our check now allows 500 ms for each round trip, by taking any bytes for a sign of life. A silent store is given up as soon as before.

**Still open.** A round trip of 500 ms fails as before. And the stock client's check keeps its limit, so a distant client never again uses a store that has really failed once.
That limit is one unguarded variable for the whole process. The proposal is to set it at the first `Open` by a measured round trip, and to scale the other two limits with it.

**Tests.** `TestOurWriterCommitsWithARoundTripOf300Milliseconds` in `internal/lab/conformance`. Beside it, `TestOurDistantWriterGoesOnAfterTheStoresHaveRestarted` is expected to fail.
