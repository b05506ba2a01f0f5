# Many readers of one previous value outgrew the nodes' memory

**Found by** an outside test of capture's limits.

**Symptom.** 500 named consumers followed a prefix with `before=true`, and one write replaced a value of 4 MiB. The leader took over 3 GiB with `--memory 1GiB`, and the capture node 2 GiB with 512 MiB.

**Cause.** Lookups were bounded for each caller, and each name is a caller. A store frees its own slot before it has sent the answer. So all 500 answers were in memory at once, and few crossed the one connection within their turn.

**Fix.** A capture node has at most 16 lookups under way at each store, and as many again for changes that are over ten seconds old, which a store answers slowly on purpose.

**Not chosen.** The tester's patch took the node's slots for scans. A live feed would then wait behind snapshots, and behind lookups at any store that is silent.

**Left.** A store still charges nobody for the answers that it has yet to send, so its bound grows with the number of capture nodes.

**Test.** `TestManyReadersOfOnePreviousValueAskItsStoreAFewAtATime`.
