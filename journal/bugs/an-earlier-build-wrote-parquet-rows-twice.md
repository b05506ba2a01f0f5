# An earlier build wrote Parquet's rows twice

**Found by** a tester of the operator's tools.

**Symptom.** The Parquet sink was killed amid a commit, and was then started with an earlier build, as when a release is rolled back. Some changes were then in the files twice.

**Cause.** Both builds called their format 2, so the earlier one took the location. It did not know of staged manifests, and wrote that commit's changes again.

**Fix.** The progress of every sink now has format 3, which those builds refuse.

**Cost.** A sink cannot go back to such a build once it has stored a progress.

**Tests.** `TestEarlierFormatIsTakenOverWithoutSendingALoadedKeyAgain` shows that the format is raised, and `TestProgressOfAnotherFormatOrOtherSettingsIsRefused` that a build refuses a later one. No test runs the earlier build itself. We did so by hand, through 25 kills, and no change was there twice.
