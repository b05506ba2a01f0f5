# A capture node that the oracle did not hear stopped collection

**Found by** a tester of the fixes.

**Symptom.** A capture node's `--control` left out the oracle, or its link to the oracle was broken. Its feeds worked, and a named consumer kept acknowledging, but the horizon never moved again, so the stores' disks would have filled. `status` said `ready` and `3 up`.

**Cause.** Since [outages no longer use up holds](an-outage-used-up-a-hold.md), history ages beside a hold only while capture's checkpoint rises. The oracle went by its own news of that alone, and took a node that it did not hear for an outage. The roll call asked which stores each control node hears, but not which capture nodes.

**Fix.** Each control node shows capture's checkpoint in its hello, and the oracle takes the latest. A control node that does not hear a capture node which another hears is not up, and `status` says why.

**Cost.** A hello has one more field. `3 up` now needs every capture node's `--control` to list every control node.

**Tests.** `TestACaptureNodeThatTheOracleDoesNotHearIsNamedAndHistoryStillAges` and `TestTheRollNamesANodeThatCouldNotGoOnWithEachOther`.
