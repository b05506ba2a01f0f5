# An audit stayed with a paused control node

**Found by** a tester of the core.

**Symptom.** Stop two of three stores, so that an audit has to wait, and run `rangefeed audit` with all three control nodes' addresses. Start the stores again, and pause the first control node with SIGSTOP.
A new audit is answered within seconds, but the first was still waiting when it was ended after 50 s. If that node is killed instead, the first is answered too.

**Cause.** `Admin.call` in `client/admin.go` probes a node only before it sends a request, and then waits for as long as its context lasts. The kernel of a paused process goes on answering TCP's keepalives.

**Fix.** While a `GET` waits, the client probes its node once a second, and tries the next once a probe has gone unanswered for three seconds. The last node gets thirty, and a lone one is not probed.
A request that changes something still waits, since it must not be sent twice, and only that node can say what became of it.

**Cost.** One small request a second for each audit that is under way.

**Tests.** `TestAnAuditLeavesAControlNodeThatIsPausedWhileItCounts` in `client`.
