# A restarted subscription could seal over the changes that it had dropped

**Symptom.** None seen on a cluster. At the shard's API: add a change at 15, advance to 20, restart from the log's head at 10
and seal. A reader at 10 was given checkpoint 20, and never the change.

**Cause.** When garbage collection overtakes capture's subscription, `Shard.Restart` empties the pending set for the next one. The set
recorded a loss only up to the new starting point, on the grounds that the rest would arrive again. But the shard kept the old
subscription's checkpoint, and sealed the empty set up to it. A reader of a few keys keeps its own copy of their resolved timestamp,
and did the same without any seal.

**Fix.** The set counts all that it drops as lost, as it does when the spill is full. The log gets a gap there, which readers fill from
the stores. Lowering the shard's checkpoint would have cured the first case and not the second.

**Test.** `TestARestartOfTheSubscriptionSkipsNoChangeThatWasResolvedButNotSealed` in `internal/capture/cursor`.
