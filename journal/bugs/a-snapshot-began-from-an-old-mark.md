# A snapshot that began just after a pause or a cut outlived a restore

**Symptom.** A snapshot had a row that a restore then lost, and its position got 200.

**Cause.** After a pause or a cut, control answers a capture node's calls a moment before its notices come again. A feed that was admitted in that moment took its start's
mark from before the fault. Evidence covers ten seconds at most, and leaves older copies to the mark. So nothing contradicted a copy from earlier in the fault.
Checkpoints already waited for a fresh mark, but a feed's header and a snapshot's position did not.

**Fix.** A request waits until its start is no more than two seconds beyond the mark that the node has heard, and gets 503 if that takes four seconds.

**Cost.** Just after a pause or a cut, a feed or a snapshot may begin up to four seconds later, or get that 503 and have to ask again.

**Test.** `TestASnapshotDoesNotBeginFromWhatItsNodeHeardLongAgo`.
