# A reader behind a proxy waited for a paused node

**Found by** a tester of the fixes.

**Symptom.** Two capture nodes were behind one address, and the one that a Go client had reached was paused. Its readers and calls waited for about 17 s, though the other node was sound.

**Cause.** The client left the silent stream after a second, but tried again over the same connection, until that one's pings timed out.

**Fix.** When nothing has come from a listed address that may be a proxy, the client also dials it again. It keeps the new connection only if another node answers there.

**Cost.** One more connection at a time to such an address, while it is silent.

**Tests.** `TestAClientBehindAProxyLeavesAPausedNode` in `internal/capture/serve`.
