# A sink from zero skipped a period that was longer than a hold

**Found by** a tester of the fixes.

**Symptom.** A PostgreSQL sink began with `--from 0` and a period of 30 days. Its first change came once the retention had passed, and that period could never be closed.

**Cause.** Until its first change, such a sink [held the start of its period](a-sink-from-zero-held-nothing-for-its-first-bill.md), and a hold lapses by the age of its timestamp.

**Fix.** Once a piece of the present period is due, the sink audits it as any other sink does, and its periods begin there.

**Cost.** Such a sink may close some empty periods before its first change.

**Tests.** `TestSinkFromZeroAuditsALongPeriodBeforeItsFirstChange`.
