# An unknown field in its progress stalled the PostgreSQL sink

**Found by** a developer of the sinks, from a tester's lead.

**Symptom.** With a field in the progress that this build does not know, as a later one may leave, the sink said that the progress row had changed, and tried again for ever.

**Cause.** The commit compared the row with what the sink had decoded of it, encoded again.

**Fix.** It compares the row with the text that it read.

**Cost.** None.

**Tests.** `TestProgressWithAFieldOfALaterBuildIsTakenOver`.
