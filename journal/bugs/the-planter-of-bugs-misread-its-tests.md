# The planter of bugs misread its tests

**How it showed.** In a run of all the planted bugs at `70204f1`, with 20 seeds, `mark-unchecked`, `stores-keep-timeline` and `log-outlives-range`
seemed to survive, and `ack-before-sync` got no verdict. So `make mutants` would have failed. No node runs this code.

**Cause.** There were two.

- Those three bugs are only in the nodes that the tests build. The tests' own binary was unchanged, so the go command repeated the result that it had cached with no bug planted.
- The planter knew the simulation's findings by their wording, and the audit had gained new ones.

**Fix.** A planted bug's tests run with `-count=1`. Any seed that fails is a verdict. It costs the time of tests that used to come from the cache.

**Tests.** `TestAPlantedBugGetsNoCachedResult` and `TestEveryFailedSeedIsAVerdict`. All four bugs are now caught.

**Also found.** `merge-by-quorum` survived those 20 seeds and every test. It is now caught by `TestAMergeCommitsOnlyOnceEveryStoreHasTheFreezeOnDisk`.
