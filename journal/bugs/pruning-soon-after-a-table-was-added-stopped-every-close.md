# Pruning soon after a table was added stopped every close

**Found by** a tester of the sinks.

**Symptom.** One partition had changes of a new table in periods that closed before the other had begun it. Once those were pruned as the guide says, the books never balanced again.

**Cause.** Such a close skipped the table, so its opening balance stayed the snapshot's.

**Fix.** That close adds the period's changes to the opening balance, and the first that can checks the sum.

**Cost.** One more query in those closes.

**Tests.** `TestClosedAnswersStay/PruningSoonAfterATableWasAddedStopsNoClose`.
