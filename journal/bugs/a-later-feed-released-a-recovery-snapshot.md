# A later feed under the same name released a snapshot's hold

**Found by.** A tester of the fixes.

**Symptom.** A snapshot ran under a name that the horizon had passed. After a look with `tail --consumer` and `--snapshot`, it ended with `resume_too_old`.

**Cause.** [The hold](a-snapshot-under-an-old-name-had-no-hold.md) was at the latest start under the name.

**Fix.** It stays at the earliest start that the horizon has not passed, as a new consumer's does.

**Cost.** A snapshot that was given up keeps its history until the name is acknowledged or deleted, or the hold lapses.

**Tests.** `TestASnapshotUnderANameThatWasLeftBehindIsHeld`.
