# No period closed beside a capture node that was cut off

**Found by** a tester of the core.

**Symptom.** Run two capture nodes, and the PostgreSQL sink with `--history --period 2s` and both addresses. Drop the packets from the first node to the store that leads the invoices' range.
The sink's reader moves to the second node, its rows keep coming, and `status` shows it as `running` with no error. But within ten seconds its periods stop closing, and none closes until the link is mended. Only the lag of `NAME.periods` shows it.
With the first node paused instead, periods go on closing. `Client.Audit` waits in the same way, and so does `rangefeed audit` if the first control node is cut off from the stores, while another answers at once.

**Cause.** `call` in `client/calls.go` asks the first address that has not failed in the last ten seconds, and `callNode` leaves it only if it is silent. The node answers its pings, and tries the store for ever.
Unlike a reader, a call never compares the node's checkpoint with the others'. `Admin.call` asks the first node that passes `/healthz`, and has no limit either.

**Fix.** The node gives the audit up with 503, on which every client tries the next. It does so once the audit has made no progress for three seconds, and only while it has evidence that another node would do better.
For a capture node, that is a peer whose checkpoint of those keys is two seconds ahead of its own, which is stuck. For a control node, it is a peer that hears a store from which it gets no answer.
So an audit still waits for a range that is stuck for everybody, and for a store that is only slow.

**Cost.** What had been counted is counted again on the next node. The Go client tries the first node again after ten seconds, so a period can close three seconds late for as long as the link is cut.

**Tests.** `TestAnAuditLeavesACaptureNodeThatIsCutOffFromTheStores` and `TestAnAuditStaysWhileNoOtherCaptureNodeIsAhead` in `internal/capture/serve`, and `TestAControlNodeThatIsCutOffFromAStoreSendsAnAuditElsewhere` in `internal/control`.
