# A failing rewrite filled the Parquet location

**Found by** a tester of the fixes.

**Symptom.** While one file could not be written anew, each attempt left the files before it in `_staged/`: 45 within six seconds, in a table with eight commits.

**Cause.** Staged files were swept only after a commit, and the attempts never came to one. Each could leave up to 1 GiB.

**Fix.** A rewrite that fails removes the files that it has staged since its last commit.

**Cost.** None that we could see.

**Tests.** `TestBackfillThatStopsHalfwayGoesOnFromThere`.
