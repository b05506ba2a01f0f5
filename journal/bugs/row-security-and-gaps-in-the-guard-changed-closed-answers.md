# Row security and gaps in the guard changed closed answers

**Found by** a tester of the sinks.

**Symptom.** Under a policy for each carrier, a closed state changed and a bill lacked its credits. Anybody could alter a history that was kept in inherited tables, or a partition whose trigger had been disabled. Deleting the newest closed periods stopped every close.

**Cause.** A past row comes from its next change, which the policy may hide. Triggers do not reach tables that inherit, the sink looked only at a parent's trigger, and the guard let any closed period go.

**Fix.** The functions fail for a caller under row security. Inheritance is refused by the sink and by the functions. Each start enables the partitions' triggers. Only the oldest closed periods can be deleted.

**Cost.** A role under any policy needs a `SECURITY DEFINER` function to ask through.

**Tests.** `TestClosedAnswersStay/ReaderUnderRowSecurityGetsNoAnswer`, `/InheritedHistoryIsRefused`, `/TriggerOfAPartitionIsPutBack` and `/OnlyTheOldestPeriodsCanBeDeleted`.
