# The earlier release served from an upgraded lone control node

**Found by** a tester of the operator's tools.

**Symptom.** A cluster with one control node was upgraded, and then started with the earlier binary. Its stores refused their directories, but control served from its own.

**Cause.** The format is raised when `member.json` is next saved. A node with peers saves it twice a second, and a lone one did so only in its very first run.

**Fix.** A lone node saves it once in each run.

**Cost.** Two syncs at each start.

**Tests.** `TestALoneNodeMarksAnEarlierReleasesDirectoryAsItsOwn`.
