# A renamed field in a filter credited the bill

A tester who followed the recipes renamed `amount` to `total` under `where: value.amount > 0`. The ledger billed −1,450.00 in place of 260.20, and `tables check` passed. With the recipe's cure, a further source, Parquet then changed the sums of past days.

**Cause.** The filter turned the row into a delete before any column was read. Only a ledger looked for vanished fields, and only it compared a column's values before and after a new source.

**Fix.** `tables` has one rule for columns and filters, which every kind applies. [A field that vanishes](../a-field-that-vanishes.md#one-rule-for-every-sink) has the options.

**Cost.** A table with a `where`, and a Parquet or Iceberg table with a column that is not `not null`, reads each value once more.

**Tests.** `TestARenamedFieldStopsEachKindUntilItsColumnHasBothNames`, `TestANullNeedsTheFilesWord`, `TestAFieldThatAFilterReadsCannotVanish` and `TestAFurtherSourceMustNotChangeWhatHasBeenGiven`.

## Beside it

- A worker tried a new column only on its own partitions, made the edit, and so ended the old workers before it met the misfit itself. The trial now reads all keys, once for each process. The test is `TestAWorkerTriesANewColumnOnAllPartitions`.
- An outside test of erasure found a phone number in `sink show`, long after it had been erased. The sink's last error quoted the value that did not fit. The reason now stays in the sink's log. The test is `TestTheClusterIsNotToldARefusedValue`.
