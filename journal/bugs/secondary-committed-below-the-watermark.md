# One late commit of a secondary ended every capture node

**Symptom.** A client locked two keys, had its primary's commit refused, and committed the secondary anyway. Every capture node exited. Afterwards a closed period had no
change on one of them, and one change on another and in the audit.

**Cause.** A store never refused a secondary, since an honest client's must not be. It accepted this one below its own watermark.

**Fix.** A secondary is refused below its `min_commit_ts` and at or below the watermark, where no honest commit can be. A new leader asks the primary first. [lying-clients](../lying-clients.md) has the whole rule.

**Tests.** `txn/testdata/liars.txt`, `replica/liar_test.go`, `lab/hostile`, the simulation's liar, and `verify --hostile out-of-turn`.
