# A sink with a new name left deleted rows in a filled table

**Symptom.** A sink was pointed at a table, or an index, that another had filled. It loaded its snapshot over the rows and
went on, and the keys that had been deleted in between stayed for good.

**Cause.** Progress was looked up by the sink's name, so a new name seemed to have a new destination. A snapshot has no deletes.

**Fix.** A table and an index name their sink, and refuse any other. A partition without progress also refuses to start while
there is a row of its own, which covers progress that was deleted. Emptying the table was the other choice, but a mistyped
`--name` must not destroy billing's data.

**Test.** `TestContractOfMirrors/*/AnotherSinksRowsAreRefused` and `TestBilling/UsersTablesWorkOrAreRefusedAtTheStart` in `integration`.
