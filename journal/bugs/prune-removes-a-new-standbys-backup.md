# `prune` could remove the backup of a standby that had just begun

A model's review of the code found it. It was shown by a unit test, and not in a run.

**Cause.** `prune` read the standbys' notes before it read the whole of the backup that stays, which can take hours.

**Fix.** It reads them again just before it removes anything, and stops for a new one. A standby whose first note comes after that can still lose its backup, and then fails to load.

**Test.** `TestPruningStopsForAStandbyThatHasBegunSinceItsPlan`.
