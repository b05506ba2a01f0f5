# A restore billed a discarded row of an added table

**Found by** a tester of the clients and connectors.

**Symptom.** A table was added after the last backup, and a row of its snapshot was discarded. The database was restored, and the discard was repeated with `KEY@TS` from the log. The sink exited with 0, and a closed bill of 1000.00 had become -0.005.

**Cause.** A snapshot's row has the snapshot's timestamp. After the restore the table was loaded at the backup's checkpoint, so that version came under another timestamp, and the order matched nothing.

**Fix.** With `--discards-repeated`, a start reads the changes of each ordered key between its checkpoint and the order's timestamp. An order for a row, which [must now say so](a-mistyped-discard-gave-up-billed-versions.md) with `--discard-row`, covers the key's row in the new snapshot, and its puts up to then, since none of those had counted.

**Cost.** One read for each order, at each start with that flag.

**Tests.** `TestRestoredDatabaseDoesNotBillTheDiscardedRowsOfAnAddedTable`.
