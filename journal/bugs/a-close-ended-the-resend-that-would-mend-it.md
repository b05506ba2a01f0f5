# A close ended the resend that would have mended it

**Symptom.** A sink that was started with `--resend`, as its own error advised, exited with that same error if it took over a second to begin.

**Cause.** Closes began as soon as the copy owned the progress, which is before the load is stored there.

**Fix.** A copy closes nothing until it has stored its file and its loads.

**Cost.** A copy's first close waits for that commit.

**Test.** `TestAlteredTables/ResendThatIsSlowToBeginIsNotEndedByAClose`.
