# A table that was added by mistake stopped the ledger for good

**Symptom.** A table whose values were text was added without `value: text`. The sink stopped at its first row, for all tables. The file
could then neither correct it nor leave it out, so the only way on was a new ledger. Widening a key's `bigint` to `decimal(21,2)` was a trap too: it was accepted,
and `load/1` was then refused as another spelling of 1.00.

**Cause.** The rule that a file may only grow protected a table that had never given an answer. `Widens` knew nothing of the one spelling of a number in a key.

**Fix.** `--drop` gives up a table that is still loading, or has had no record, since no period has counted its changes. Our first fix allowed only the former, and missed
a table whose keys all came after the sink's checkpoint. PostgreSQL with `--history` does not set such first records aside, which would hold every period open. A part of the key keeps its scale.

**Test.** `TestBilling/MistakenTableDoesNotHoldPeriodsOpenForEver` and `ColumnOrUnfinishedTableIsDropped` of each sink in `integration`, and `TestFileMayOnlyGrow` in `internal/sink`.
