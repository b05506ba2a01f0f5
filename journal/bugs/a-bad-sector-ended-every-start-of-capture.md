# A bad sector ended every start of a capture node

**Symptom.** Found by reading. If the header of one segment of the log could not be read, every start failed until somebody emptied the directory.

**Cause.** A header with wrong bytes, and frames that cannot be read, become a gap that the stores fill. A failed read of a header was returned as an error.

**Fix.** That segment is deleted, and becomes a gap too.

**Cost.** A read that would have worked again costs one segment of the cache.

**Test.** `TestASegmentThatCannotBeReadBecomesAGapAtAStart` in `internal/capture/log`.
