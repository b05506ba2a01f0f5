# A snapshot under a name that was left behind had no hold

**Found by.** A tester of the feed.

**Symptom.** After `resume_too_old`, a snapshot under the old name was overtaken by the horizon at every try, if it took longer than the retention.

**Cause.** A feed that started under an existing name changed nothing, and that name's hold was below the horizon.

**Fix.** The hold records where such a feed has started, and keeps history from there. Its acknowledged timestamp stays where it was, so a reader that stops amid the rows and returns without `snapshot` is still refused.

**Cost.** A field in the hold.

**Tests.** `TestASnapshotUnderANameThatWasLeftBehindIsHeld`.
