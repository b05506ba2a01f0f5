# A restart billed a version that a trigger skipped

**Found by** a tester of the fixes.

**Symptom.** A trigger of the user's skipped amounts over a limit, so such a version became a dead letter. Once its key had a later version, a plain restart billed it, though the trigger was still there. A value that the trigger skipped also passed for a correction, so `--discard` gave up the version before it.

**Cause.** A letter that has a successor, and a correction, are tried on the table and rolled back. Those two trials noticed an error, but were not read back as real writes are.

**Fix.** Both use one trial, which is read back. It leaves the timestamp out, since the table may have the correction already.

**Cost.** A trigger that skips older versions refuses such a letter too, as one that raises did already. It must be disabled for that replay.

**Tests.** `TestVerdicts/TriggerThatSkipsJudgesALetterAndACorrection`.
