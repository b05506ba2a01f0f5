# A copy of a destination shared the original's name and hold

**Found by** a tester of the sinks.

**Symptom.** A database was copied for staging, and a sink was run into each. Both ran, with one line in `status`. When the original's sink was stopped, the other went on moving the hold, and the original later exited with 3.

**Cause.** `Progress.Destination` is copied with the rest, so control takes the two for one.

**Fix,** not yet made. Report `OwnerStarted` too, and have control turn away an owner that is older than the one on record. One of the two then stops, as it would in one destination.

**Tests.** `TestSinksOfADestinationAndItsCopyDoNotBothRun`, marked as expected to fail.
