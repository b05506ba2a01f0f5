# A stopped control raised no alert for its oracle

**Found by** a tester of the operator's tools.

**Symptom.** Control had stopped, because its disks were set back. No timestamp was handed out, but `RangefeedNoOracle`, whose entry has the remedy, did not fire.

**Cause.** The node still held the oracle's term, and the metric looked only at that.

**Fix.** The metric is 1 only while the node serves.

**Cost.** None.

**Tests.** `TestAControlThatWasSetBackExportsNoOracle` in `internal/control`.
