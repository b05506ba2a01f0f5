# New rules were billed at the wrong time

A tester who changed a ledger's filter from the manual alone found the first two of these. We found the third while fixing them.

| What went wrong | Cause | Fix |
|---|---|---|
| A ledger that was stopped, paused or behind billed periods by a filter that was ordered only after they had ended | The rules changed at the sink's checkpoint | They change at the order's own time, if that is later. Partitions that lagged already went on under the old rules, and now all may. The same holds for a retirement |
| After 128 mends, a restored ledger closed its periods again with other bills | The mends had pushed the changes of the rules out of the cluster's record | Finished mends are forgotten first, and no order is forgotten before it is done. A billed order that must go leaves its time on the next, and a ledger from before that is refused |
| The same could follow if a table took its next order before any period had closed | Only a close told the cluster when the rules had changed, and it knew only each table's last order | A ledger also does so before it takes another order |

A run whose `--until` lies before the new rules still closes its periods. Any other run closes none until the reload is done, as before, since the reload may be what mends the table.

**Not built: stopping at a receipt that differs.** That would catch every mistake of this kind. But a restored ledger may rightly close a period with another receipt: when a table was added after its backup, after an accepted loss, or with `--discards-repeated`. Each of those needs a rule first, or the stop would have no way forward. `sink verify` shows the difference.

**Test.** `TestALedgerThatIsBehindBillsTheTimeBeforeAnOrderAsItWas`, `TestAFullRecordForgetsFinishedMendsFirstAndBilledOrdersNeverInSilence`, `TestADestinationFromBeforeAForgottenOrderIsRefused` and `TestARestoredLedgerRepeatsNewRulesThatAMendHasFollowedWithinTheirPeriod`.

## A new sink inherited the orders of a deleted one

The cluster keeps a deleted sink's billed orders for its backups. A new destination under that name rightly ignored them, but `sink show` listed them, and `sink retire` took its table for retired already and gave no order.
The sink now tells the cluster when its destination began, and only later orders count there. The test is `TestANewSinkUnderADeletedNameHasNoneOfItsOrders`.

## A reload waited for a correction that nobody had made

A bad version stopped a ledger, and its owner ordered a filter that left the row out. `--discard` then looked the key up under the new rules, found no row, and took that for a correction. The sweep waited for ever for the store's version to change.
A letter's key is now looked up under the rules that the letter has passed, so the discard is refused until the key has been corrected. The test is `TestNewRulesThatLeaveABadVersionOutAreNoCorrectionOfIt`.

## Hashes

A ledger that was restored from before its first hash took any secret, and closed its periods again with other hashes. The cluster now keeps the secret's fingerprint with the order's time. That does not cover a table which was added after the backup.
And `sink verify` refused every file that had a hash, since it compared the fingerprint of a secret that it is never given. The test of both is `TestALedgerWithHashesIsVerifiedWithoutItsSecretAndRestoredOnlyWithIt`.
