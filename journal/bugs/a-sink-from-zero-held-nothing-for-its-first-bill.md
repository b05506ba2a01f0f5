# A sink from zero held nothing for its first bill

**Found by** a tester of the clients and connectors.

**Symptom.** A PostgreSQL sink began with `--from 0`, and a period that was longer than the retention. Its first change came late in a period, and that period could never be closed.

**Cause.** Such a sink begins its periods at the first change. Until there was one, it did not acknowledge as `NAME.periods`.

**Fix.** Until then it holds the beginning of the period that its slowest partition is in.

**Cost.** One acknowledgement a second, until the first change.

**Tests.** `TestSinkFromZeroHoldsThePeriodOfItsFirstChange`.
