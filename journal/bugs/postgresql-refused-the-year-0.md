# PostgreSQL refused a date in the year 0

**Symptom.** `0000-01-01` fitted a `date` column in every sink but PostgreSQL's.

**Cause.** Dates are sent as text, and PostgreSQL calls that year 1 BC.

**Fix.** The sink writes it so.

**Test.** `TestHostedPostgres/DateInTheYearZero`.
