# A reader behind a proxy stayed with a node that was cut off

**Found by** an outside tester.

**Symptom.** Two capture nodes were behind one address, and the one that a reader had reached was cut off from the stores. The reader got only heartbeats, though the other node was sound.

**Cause.** The Go reader leaves a node if another address is further on, and asked that question over the connection that it had. The Python reader left a node only if it had been given two addresses.

**Fix.** While it gets only heartbeats from a node that advertises another address than the one which was dialled, or from any node with `RouteListed`, the Go reader dials again. If another node answers and is further on, the client keeps that connection.
The Python reader treats one address as it treats several.

**Cost.** While a checkpoint is stuck everywhere, such a Go reader makes a new connection for each of the first five heartbeats, and then for every fifth. A Python reader with one address reconnects after two heartbeats, then four, and so on.

**Tests.** `TestAReaderBehindAProxyLeavesANodeThatIsCutOffFromTheStores` in `internal/capture/serve`, and `test_a_lone_address_is_dialled_again_since_it_may_lead_to_another_node` in `python/tests`.
