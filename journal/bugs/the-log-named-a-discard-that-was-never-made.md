# The log named a discard that was never made

**Found by** a tester of the clients and connectors.

**Symptom.** A start with `--discard-until` logged a discard, and stopped at another misfit before its commit. The user widened the column instead, so the version was billed.
After a later restore, the log's discards were repeated, as the guide says. That took the billed version out of a closed period.

**Cause.** The line was written when the change was refused, and nothing told a stored discard from one that was rolled back.

**Fix.** That line now has other words, and the one to repeat follows the commit. The progress says `unlogged` from that commit until the lines are written. A connection that finds it writes them from the table of discards.

**Cost.** One more commit after each that gives something up. The value is in the first line only. After a kill, a line may be written twice, which does no harm.

**Tests.** `TestLogNamesExactlyTheDiscardsThatWereStored`.
