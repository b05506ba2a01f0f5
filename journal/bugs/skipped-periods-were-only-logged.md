# Skipped periods were only logged

**Symptom.** When the horizon had passed a period before its audit, `sink --until` exited with code 0, short of closing even the later periods, and `status` showed nothing.

**Cause.** The loss was logged, and the call that found it counted as done.

**Fix.** It is the sink's last error. The sink goes on to the later periods, and with `--until` then exits with code 1.

**Cost.** A script that runs `sink --until` now sees a failure in that case, though the later periods have closed.

**Test.** `TestSinkThatHasSkippedWorkGoesOnButDoesNotSucceed` and `TestPostgresClosesAnHourAtItsLastTimestampAndNoSooner`.
