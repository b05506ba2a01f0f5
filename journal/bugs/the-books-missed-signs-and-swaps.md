# The books missed signs and swaps

**Symptom.** A session that may write to a PostgreSQL sink's rows negated every `amount`. The next period closed, though a close is to find any row that has been altered.

**Cause.** The books were sums of PostgreSQL's hash of each record. Its hash of a `numeric` leaves out the sign, in `jsonb` too. And its hash of a record is linear in those of the fields, so
the sum over two rows that have swapped a field differs only if one of them wraps around.

**Fix.** The sum over the typed columns now covers the values too, takes decimals and JSON as text, and hashes each record's hash again. The sum over the values alone stays as it was, so that it can be compared across an upgrade.

**Cost.** A close of 200,000 rows took 0.35 s in place of 0.24, as the median of seven on three cores. It made [a value that jsonb cannot write out](a-value-that-jsonb-could-not-write-out.md) stop a close too, so those are now refused. The first close after the upgrade has only the old sum to go by, as does the first after any edit of the columns.

**Test.** `CloseNoticesSignsAndSwaps` in `TestSumsOfAnswers`.
