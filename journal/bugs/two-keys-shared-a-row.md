# Two keys shared a row, and two tables a name

**Symptom.** A PostgreSQL table was given a unique index on `key`, with a collation that ignores case. A sink without `--history` then wrote `invoice/A` over `invoice/a`, and went on.
On the column itself, that collation stopped the sink with an obscure error.
And a tables file that named both `loads` and `public.loads` had the keys of both put in one table.

**Cause.** The sink checked the type of `key` and not its collation. It compared the tables' names as text.

**Fix.** Whenever it connects, the sink refuses a nondeterministic collation on `key` or on a unique index that begins with it, and two names that the search path leads to one table.

**Cost.** Each connection looks for both in PostgreSQL's catalog, and a table with such a collation can no longer be used.

At first an index that was made under a running sink merged keys until that next connected. Now each commit looks for such a collation too, which costs one query.

**Test.** `TestCollationThatConfusesKeysIsRefused` and `TestTwoNamesOfOneTableAreRefused`.
