# A random test of a ledger's orders

## The problem

Random faults had found none of the bugs by which a restore changed a bill. Each came from two documented steps that met, and an earlier random test had always let a period close between an order and a restore.

## The design

`TestALedgersAnswersOutlastOrdersAndRestores` shuffles fourteen steps for each seed: new rules, a mend, a new table and its retirement, a new column, a discard, a split, backups, restores with the right and with a wrong file,
an edit without an order, and another database under the sink's name. Between two steps the sink catches up, or runs for a moment with stalled and killed partitions, or does not run at all.

It works out each key's part in every bill and state from its own record of the writes. From the sink it takes only each order's time, which must not lie before the order could be taken, and the time from which a table is loaded.
It follows the errors' advice by their words. An answer must be right or an error at any moment. After the advice it must be there, be the same as before, and pass `sink verify`.

CI runs three seeds. `-storm-seeds FIRST-LAST` runs others. A seed fixes the steps, and not their timing.

## What it taught us

- With periods of one second, a crowded machine closed them again no faster than they passed, and a seed did not end. They now have three.
- A restored ledger loads a newer table as of its backup, so it answers for periods that had been errors. A second restore, from a later backup, makes some of those errors again. No answer changes, and the test allows that.

## What it lacks

It loses no record of control, switches over no cluster, and begins from no earlier release's ledger. Tests with fixed steps cover each of those. Its ledgers are too small to have lanes.
