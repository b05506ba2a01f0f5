# A Python audit stayed with a paused node behind a proxy

**Found by** a tester of the clients.

**Symptom.** Two capture nodes are behind a proxy that sends new connections to a healthy one. The node that has an audit is paused. Both Python clients wait for it for good, though a new audit succeeds at once.

**Cause.** An audit waits for as long as `/healthz` answers at the same address. Each of those probes is a new connection, so the other node answered them.

**Fix.** A reply to `/healthz` names its process, in the header `Rangefeed-Node`. An audit first asks for that on its own connection, and begins again once five probes in a row have been answered by others.
A proxy may pass over a sound node too, so each try bears twice as many as the last. The tester's case now ends after ten seconds.

**Cost.** One more round trip for each audit. Behind a proxy, a long one may be begun again a few times. Nodes of earlier builds have no such header, and are waited for as before.

**Still open.** A tester of the fixes used a proxy that balances each request. The first question and the audit then reach different nodes, so the client watches the wrong one, and one audit of six never ended.
The client cannot learn who has its audit before the reply begins.

**Tests.** `python/tests/test_proxy.py` and `TestHealthTellsOneProcessFromAnother`. `TestAPythonAuditLeavesAPausedNodeBehindAProxyThatBalancesRequests` is marked as expected to fail.
