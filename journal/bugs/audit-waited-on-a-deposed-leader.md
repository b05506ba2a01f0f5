# An audit waited for a deposed leader for as long as the partition lasted

**Symptom.** A leader was cut off from its followers, but not from control. They elected another, and the cluster was resolved to the present.
An audit was still unanswered after 90 s. Snapshots and replays from the stores read in the same way.

**Cause.** A reader of history remembers who leads a range until that store fails, or says "elsewhere". A leader that hears from nobody says
"not yet resolved", and so it was asked again for ever.

**Fix.** After four such answers the reader asks the directory before each further try.

**Tests.** `TestReadsOfHistoryLeaveALeaderThatWasDeposedUnawares`. It was found by `TestALiveTransactionIsPassedAndSparedWhenItsPrimarysLeader`,
which uses an audit only to wait.
