# Dropping a filtered table stopped billing

An outside tester added a table with a mistyped `where`, changed one of its keys, and followed the advice to `--drop` it. No period closed again.

The filtered change left the table blank, so the drop was allowed. But the change was in the period's sum of what is withheld, and the audit no longer asked about that prefix.

Each partition now records the prefix, and the stretch for which it read it (`Progress.Retired`), and the audit asks about exactly what was read. Refusing the drop would have been simpler, and would have left no way to correct the filter. Sums for each table would not have matched the pieces of an audit that were already stored.
A ledger that d2c6d7c4 has already stopped in this way lacks the record, and stays stopped.

The test is `TestBillingGoesOnAfterAFilteredTableIsDropped`.
