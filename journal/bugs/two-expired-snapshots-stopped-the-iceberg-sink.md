# Two expired snapshots stopped the Iceberg sink

**Found by** a tester of the Iceberg sink.

**Symptom.** A catalog of Iceberg 1.8 answered every commit with 500.

**Cause.** It takes only one id in an update that removes snapshots.

**Fix.** Each id has an update of its own, in the same request. The tests' fake catalog demands that too.

**Test.** `TestASweepKeepsJustWhatReadersMayNeed`.
