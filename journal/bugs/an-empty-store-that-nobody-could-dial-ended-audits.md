# An empty store that nobody could dial ended audits

**Found by** a tester of the fixes.

**Symptom.** A firewall shut the port of a new store, which held nothing. An audit that had to wait for another range failed on every control node, and each said to ask another.

**Cause.** A control node [gave up a waiting audit](no-period-closed-beside-a-cut-off-capture-node.md) if any store that a peer heard did not answer it, whether or not the audit needed that store.

**Fix.** A store does not count if this node hears it too, and it leads nothing.

**Cost.** None.

**Tests.** `TestAnAuditGoesOnWaitingBesideAnEmptyStoreThatNobodyCanDial` in `internal/control`.
