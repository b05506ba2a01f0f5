# A new cluster forgot billing's discards

Testers of the standby and of backups found it. A database from before a discard closed a period again, with the discarded amount.

**Cause.** Control's record of the sinks began empty, and that counted as no discard.

**Fix.** A switchover carries the record. After any other change of parent, the sink is refused until it is given `--discards-repeated`. See [what a new cluster knows](../what-a-new-cluster-knows.md).

**Test.** `TestANewClusterHasEachFactOrKnowsThatItIsMissing`.
