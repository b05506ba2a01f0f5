# Reordering two tables hid the ledger from its sink

**Symptom.** The sink said that its own table had rows that it did not write, and advised emptying it.

**Cause.** It looked for its progress only in the schema of the file's first table.

**Fix.** It looks in the schema of each. No error advises emptying or deleting anything.

**Test.** `TestBilling/TablesOfTwoSchemasMayBeReordered`.
