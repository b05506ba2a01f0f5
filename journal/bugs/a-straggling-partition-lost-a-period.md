# A partition that straggled lost a period for good

**Found by** an outside test of the ledger.

**How it showed.** A ledger with several partitions caught up from beyond `--gc-ttl`. One partition fell a few seconds behind, and a period was never closed although no hold had lapsed.

**Cause.** All partitions audit, and share one hold. The slow one was refused for a time that the others had audited already. It took that for a lapse, gave the periods up, and moved the hold past what was stored.

**Fix.** After a refusal it reads what has been stored, and gives a period up only if the horizon lies above that.

**Test.** `TestAPartitionThatAnotherHasOvertakenGivesNoPeriodUp`.
