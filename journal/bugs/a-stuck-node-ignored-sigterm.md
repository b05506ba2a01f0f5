# A stuck node ignored SIGTERM

**Symptom.** A node whose disk hung did not end at SIGTERM, so a restart waited for the supervisor's SIGKILL.

**Cause.** An orderly stop waits for every goroutine, and so for the one that is stuck. A stop after an error waits in the same way.

**Fix.** Once a node is to stop, for either reason, it exits with 1 if it is stuck, or after 20 s. That is as safe as any crash. It does not
unlock its directory first, because a write may still be under way. A call that the kernel cannot interrupt still delays the end.

**Cost.** A stop that is only slow is cut short at 20 s too, and the next start then recovers as after a crash.

**Tests.** `TestAStuckNodeEndsAtSIGTERM` in `internal/lab/fault`, and `TestAStopIsGivenUpOnlyIfItHangs` in `internal/node`.
