# Periods closed with rows set aside

**Symptom.** A bill or a state lacked the dead letters up to its period, and `refused` did not count a snapshot's. A replay billed an old row as new business. The bill of an open period was empty.

**Cause.** Letters were in a local file, which neither the close nor the queries could see.

**Fix.** [They are in the progress](../changing-tables.md#dead-letters), no period closes past one, and the bill reads a function that fails for an open period.

**Test.** `TestBilling/DeadLettersHoldPeriodsOpenAndCountWhereTheyCommitted`.
