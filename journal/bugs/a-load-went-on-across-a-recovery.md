# A load went on across a recovery of ranges

A tester of operations found it. With only `--accept-loss`, a ledger finished its resend with the store's older rows, and no period closed again. A first load sent a key's row a second time, after its change.

**Cause.** The guard refused only a resend that was being added. And a sweep tells by a key's last commit whether its row has come with a change, so a lost change made the row look due.

**Fix.** A `resume` records the last loss of ranges that its snapshot began after, and is refused across a later one once changes have been sent. A ledger gives up a stored resend if its tables are whole without it. Any other ledger or log refuses it.

**Test.** `TestRollingSnapshotIsNotResumedAcrossALossOfRanges` and `TestAResendThatIsUnderWayDoesNotOutliveALossOfRanges`.

**Still open.** A first load that is refused cannot begin again, so a PostgreSQL or Kafka sink needs a new destination. `TestAFirstLoadGoesOnAfterARecoveryOfRanges` shows it for PostgreSQL.
