# The first append after a snapshot lifted the bar on sweeping

**Symptom.** None seen. It was found by reading, and a directed test then showed a sweep with entries still to be
applied over their own versions.

**Cause.** A snapshot from a restarted leader may hold versions of later entries. Applying those again can put back
a value that a collected delete was hiding, so the receiver must not sweep until it has applied them. That mark is
lowered when entries are replaced, and the code took every append for a replacement.

**Fix.** Only an append that overlaps the log lowers it. The mark is not saved, so a receiver that restarts before
those entries arrive still forgets it.

**Test.** `TestNothingIsSweptWhileEntriesMayBeAppliedOverTheirOwnVersions` in `internal/store/replica`.
