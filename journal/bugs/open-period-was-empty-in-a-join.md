# An open period was empty in a join

**Symptom.** `LEFT JOIN LATERAL invoices_in_period(e)` gave an empty bill for an open period, and no error. So did a null time.

**Cause.** The guard was an ordinary condition, which the planner tries only on rows that match.

**Fix.** Each function begins with a branch that has no rows and only tries the guard. It has `OFFSET 0`, or a caller's condition such as `op = 'put'` would remove it.

**Cost.** Each call tries the guard once more. A query that used to give an empty bill for an open period now fails.

**Test.** `TestWrongBills/UnclosedPeriodIsAnErrorInAJoinToo`.
