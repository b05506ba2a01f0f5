# A rollback that no frame could carry

**Symptom.** With one store down, a rollback of 32,768 keys of 4 KiB stopped its range, and then the checkpoint, until that store came back.

**Cause.** Only prewrites had a limit in bytes. The entry was just over the 128 MiB at which a peer hangs up.

**Fix.** A rollback may name 32 MiB of keys, which is all that one transaction can lock in a range by default. A leader also refuses to propose any effects of over 65 MiB.

**Cost.** Under a raised `--max-txn-size`, a larger rollback must come in batches, as TiKV's Go client sends it.

**Tests.** `TestNoEntryIsProposedThatAFrameCouldNotCarry`, `TestTheLargestTransactionCanBeRolledBackInOneRequest`, and on real processes `TestOneRollbackOfTheMostAndLongestKeysDoesNotStopTheFeed`.
