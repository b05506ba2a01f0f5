# A rack that was cut off from the others raised no alert

**Found by** a tester of the fixes.

**Symptom.** One rack of three reached control and capture, but neither other rack. Its stores [were emptied](an-isolated-store-was-never-repaired.md), so every range had two replicas in one rack for as long as the cut lasted.
No alert fired, and the runbook blamed a lack of room.

**Cause.** An empty store has no peers to miss, so `RangefeedStoreIsolated` ended before its five minutes. All nodes were up, and every range had three replicas.

**Fix.** `RangefeedRangesSharingRacks` fires after half an hour of that, and the runbook names this cause.

**Cost.** It also fires while a rack that has returned takes over half an hour to fill.

**Tests.** A case in `deploy/prometheus/alerts_test.yml`.
