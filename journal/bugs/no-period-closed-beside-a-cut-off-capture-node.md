# No period closed beside a capture node that was cut off

**Found by** a tester of the core.

**Symptom.** Run two capture nodes, and the PostgreSQL sink with `--history --period 2s` and both addresses. Drop the packets from the first node to the store that leads the invoices' range.
The sink's reader moves to the second node, its rows keep coming, and `status` shows it as `running` with no error. But within ten seconds its periods stop closing, and none closes until the link is mended. Only the lag of `NAME.periods` shows it.
With the first node paused instead, periods go on closing. `Client.Audit` waits in the same way, and so does `rangefeed audit` if the first control node is cut off from the stores, while another answers at once.

**Cause.** `call` in `client/calls.go` asks the first address that has not failed in the last ten seconds, and `callNode` leaves it only if it is silent. The node answers its pings, and tries the store for ever.
Unlike a reader, a call never compares the node's checkpoint with the others'. `Admin.call` asks the first node that passes `/healthz`, and has no limit either.

**Fix, not yet made.** Have `callNode` leave a node whose checkpoint is stuck while another's advances, as `leaveIfBehind` does for a stream. Have control answer 503 once an audit has failed to reach a store for some seconds, so that the next node is tried.
The sink should also report an audit that has waited for long.

**Tests.** `TestAnAuditLeavesACaptureNodeThatIsCutOffFromTheStores` in `internal/capture/serve` is expected to fail.
