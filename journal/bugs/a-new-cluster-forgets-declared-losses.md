# A new cluster forgot its parent's declared losses

A model's review of the code found it. It was argued from the code, and not seen in a run.

**Cause.** `FinishRestore` passed on the parent's timelines, and nothing of its lineage.

**Fix.** Backups and demotions have the lineage, and the new cluster inherits its ancestors and the losses within its own history. See [what a new cluster knows](../what-a-new-cluster-knows.md).

**Test.** `TestAClusterInheritsTheLossesInTheHistoryThatItIsGiven`.
