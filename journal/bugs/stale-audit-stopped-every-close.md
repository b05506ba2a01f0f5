# A stale audit stopped every close

**Symptom.** Found by reading. A sink failed at every start, saying that its tables had been altered, once a wrong audit was stored: that of a pruned period, from a copy that had been paused, or one from a cluster that had been set back.

**Cause.** An audit is kept until its period closes, and was never doubted.

**Fix.** The audit of a period at or before the last closed one is dropped. The history is checked between the stores' answer and storing it.

**Cost.** Each audit takes one more check of the history by the cluster, and each close one more query.

**Test.** `TestWrongBills/LateAuditOfAPrunedPeriodIsIgnored` and `TestFollowerIsGivenNoAuditOfAnotherHistory`.
