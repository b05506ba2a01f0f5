# A resend that came too late locked closed periods

**Found by** a tester of the sinks.

**Symptom.** A sink below the horizon was started with `--resend`. It exited with 3, and the table's closed states were errors for good.

**Cause.** The load was stored before anything had asked whether it could be done.

**Fix.** The checkpoint is presented to the cluster first. A resend that is interrupted, and then outlasts its hold, still has this effect.

**Cost.** One more request at such a start.

**Tests.** `TestResendThatTheHorizonHasPassedIsNotStored`.
