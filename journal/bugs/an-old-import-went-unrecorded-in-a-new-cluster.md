# An old `import` went unrecorded in a new cluster

**Symptom.** `d2c6d7c4`'s command imported a row into a cluster of version 4. The row was deleted and collected, and today's command put it back.

**Cause.** A cluster that was founded at version 4 took its record of imports for whole, but that command records nothing.

**Fix.** [Control notes the first look-up of an earlier release's Go client](../import-types.md#imports-that-nobody-recorded), and no longer vouches for the record from then on.

**Test.** `TestAnExtractOfAnUnrecordedFilePutsBackNoDeletedRow`.
