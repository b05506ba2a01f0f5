# A user's constraint stopped a valid swap, or was retried for ever

**Symptom.** Under `UNIQUE`, a transaction that swapped two rows' values stopped the sink. Under a `DEFERRABLE` one, a real
violation was retried without end, and no key was named. `--table a.b` made a table named `"a.b"` in `public`.

**Cause.** PostgreSQL checks an ordinary `UNIQUE` row by row, in states that the store never had. An error at `COMMIT` was taken for a lost connection.

**Fix.** The sink defers what can be deferred, and refuses at the start, with the reason, a rule between rows that cannot be. It runs the deferred checks
before `COMMIT`, under a savepoint, and looks up the keys at fault. A dot in a name now separates the schema.

**Test.** `TestBilling/ConstraintsWorkOrAreRefusedAtTheStart` and `UsersTablesWorkOrAreRefusedAtTheStart` in `integration`.
