# Two tests shared a schema

**Symptom.** `TestBilling/UsersTablesWorkOrAreRefusedAtTheStart` failed once in CI, because the schema `books` already existed.

**Cause.** `TablesOfTwoSchemasMayBeReordered` runs beside it in the same database, and its sink makes a schema of that name. The test failed if that sink came first.

**Fix.** The first test has a schema of its own. Its steps and what it asserts are unchanged.

**Cost.** None to the system, since only the test changed.
