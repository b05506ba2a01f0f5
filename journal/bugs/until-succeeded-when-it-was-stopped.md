# `--until` succeeded when it was stopped

**Symptom.** `sink --until` and `tail --until` exited with code 0 on SIGTERM, so a script closed the hour on a part of it: files summed to 100 for 5,100. `tables check` and others also exited with 0 when their output went to a full disk.

**Cause.** Both verbs took any signal for the ordinary end of a verb that has no end. Some verbs did not look at the result of a write.

**Fix.** With `--until`, a signal before the end gives code 1. Every verb writes through one place, which turns a lost write into code 1.

**Cost.** A script or a supervisor that stops a verb with `--until` on purpose now sees code 1.

**Test.** `TestAVerbThatIsStoppedBeforeItsUntilDoesNotReportSuccess`, `TestAVerbWhoseOutputIsLostDoesNotReportSuccess` and `TestWrongSumsInParquet/ExitCodeZeroMeansThatUntilWasReached`.
