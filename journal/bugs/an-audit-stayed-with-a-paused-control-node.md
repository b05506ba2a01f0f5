# An audit stayed with a paused control node

**Found by** a tester of the core.

**Symptom.** Stop two of three stores, so that an audit has to wait, and run `rangefeed audit` with all three control nodes' addresses. Start the stores again, and pause the first control node with SIGSTOP.
A new audit is answered within seconds, but the first was still waiting when it was ended after 50 s. If that node is killed instead, the first is answered too.

**Cause.** `Admin.call` in `client/admin.go` probes a node only before it sends a request, and then waits for as long as its context lasts. The kernel of a paused process goes on answering TCP's keepalives.

**Fix, not yet made.** Go on probing while a `GET` waits, as `callNode` does for capture nodes, and try the next node when a probe gets no answer. End any other request with the error that its outcome is unknown.

**Tests.** `TestAnAuditLeavesAControlNodeThatIsPausedWhileItCounts` in `client` is expected to fail.
