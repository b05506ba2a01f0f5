# A restarted control node gave the horizon as 0, and ranges with holes

**Found by** a tester of reads.

**Symptom.** Just after a restart, control told TiKV's Go client that the horizon was 0, and answered a scan of all ranges with some or none.

**Cause.** It answered from what it had heard so far.

**Fix.** It asks the quorum before it gives the horizon. A scan of ranges waits a second for a hole to be filled, and then fails.

**Cost.** A Go client that has not heard the horizon for 100 s fails its reads, which now also happens while control has no quorum. A scan of ranges fails while one of them has been reported by no store.

**Tests.** `TestAControlNodeThatKnowsLittleGivesNeitherAnOldHorizonNorRangesWithHoles`.
