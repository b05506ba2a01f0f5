# A ledger took the orders of another of its name, and refused rules that had been undone

**Found by** an outside test of the ledger, and a review.

**How it showed.** A table was added after the backup, got a `where`, and lost it again. The restored sink refused the newest file, and asked for the rules that it had been given. And a database whose name another had had meanwhile was held to that one's orders.

**Cause.** The cluster kept dated orders by the sink's name alone, and without the rules that they replaced, so the sink guessed at those.

**Fix.** From cluster version 5 on, a dated order has the rules that it replaces, and the times at which the ledger's first and last partitions were created. Each partition can tell by its own time whether an order is its ledger's, without reading partition 0.
The guess stays for the orders that were dated earlier.

**Tests.** `TestADatedOrderBindsOnlyItsOwnLedgerAndNamesTheRulesThatItReplaced` and `TestALedgersAnswersOutlastOrdersAndRestores`.
