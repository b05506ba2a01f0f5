# Keys that had fitted no table stayed in their parent's

**Found by** a tester of the Parquet sink.

**Symptom.** After a table was added for them, the guide's query gave deleted lines as invoices, and `changes` failed for ever. So did `state`, if only one of the two tables had `key: bytes`.

**Cause.** Their rows stay in the parent's files, while their later changes go to the new table. Nothing told those rows from other misfits.

**Fix.** Their `misfit` begins with `no table`, for deletes too. The guide's query and the macros leave them out, and the macros fail only until the key is deleted or has a row in another table. Keys are compared as bytes.
The commit that adds a table for such keys also gives each a delete in its parent's files, so that a query without that condition is right from then on too.

**Cost.** Those deletes are no changes of the store. They lie under `snapshot/`, and no manifest's sum counts them. A copy of the guide's earlier query still needs the new condition until the keys have a table, or if an earlier build has added that.

**Tests.** `TestWrongSumsInParquet/KeysThatGetATableLeaveTheirParent` and `TestDuckDBsStateIsRightOrAnError`.
