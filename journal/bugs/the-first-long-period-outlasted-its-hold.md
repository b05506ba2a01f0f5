# The first long period outlasted its hold

**Found by** a tester of the sinks.

**Symptom.** With periods of over half of `--max-hold`, the first whole one was never closed.

**Cause.** The hold for the audits stayed at the sink's start until that period had ended.

**Fix.** It moves up as soon as the period begins. A period that is longer than `--max-hold` itself still cannot be closed.

**Cost.** None.

**Tests.** The end of `TestPostgresClosesAnHourAtItsLastTimestampAndNoSooner`.
