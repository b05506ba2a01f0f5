# A PostgreSQL table could be mistaken for a subquery

**Symptom.** Found by reading. In a table called `c`, the history would take an arbitrary row for a key's previous value, `--resend` would misjudge which keys are missing, and the check after a restore would fail for good.
On PostgreSQL 15, without the fix, the books of a table called `c` did not add up, so its period stayed open, and one called `excluded` could not be written to.

**Cause.** The sink's statements call their input `c`, and name the table without an alias in some subqueries. There `key = c.key` compared the table with itself. A few other parts have names that a table could have too.

**Fix.** The sink refuses, before it connects, a table whose name is one character or that of any such part.

**Cost.** Those names cannot be used. The tables file can give a table another name in SQL.

**Test.** `TestATableMayNotHaveANameThatTheSinksSQLUses`. Thirteen other names of tables and schemas, and about forty of columns, taken from the sink's aliases and variables, gave exact bills and states in one trial that was not kept.
