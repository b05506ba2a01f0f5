# A PostgreSQL table could be mistaken for a subquery

**Symptom.** Found by reading. In a table called `c`, the history would take an arbitrary row for a key's previous value, `--resend` would misjudge which keys are missing, and the check after a restore would fail for good.

**Cause.** The sink's statements call their input `c`, and name the table without an alias in some subqueries. There `key = c.key` compared the table with itself. A few other parts have names that a table could have too.

**Fix.** The sink refuses, before it connects, a table whose name is one character or that of any such part.

**Cost.** Those names cannot be used. The tables file can give a table another name in SQL.

**Test.** `TestATableMayNotHaveANameThatTheSinksSQLUses`.
