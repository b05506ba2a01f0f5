# A value that had been corrected stayed a dead letter

**Symptom.** Now and then, a misfit that was corrected at once stayed outstanding until the sink was restarted. Its alert went on, and PostgreSQL without `--history` closed no period.

**Cause.** A change settled its key's letter on its way to the destination. If both versions were in one batch, the letter did not exist yet.

**Fix.** Before a commit, the store is asked once whether each new letter is still the key's value at that checkpoint.

**Test.** `TestLetterIsSettledByAChangeThatWasWrittenBeforeItsRefusal` in `internal/sink`. `TestKafkasCheckpointsSayWhatTheTopicLacks` found it.
