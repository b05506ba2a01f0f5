# A repeated commit succeeded at another timestamp than it named

**Found by** a tester of the clients.

**Symptom.** A Java or Python program lost the reply to a commit and sent it again with a new timestamp, as our own `Write.java` did. It was told of a success, and its keys landed at two timestamps.

**Cause.** The store answered with the first timestamp in a field that no client reads, and then committed the secondaries at the second on their writer's word.

**Fix.** A commit that finds a key committed at another timestamp always has an unknown outcome. That made the signature of strangers needless. `Write.java` and our writers take a new timestamp only after `CommitTsExpired`.

**Cost.** Such a program now gets an error. A Go client whose primary somebody else has committed tries for over a minute before it says that the result is undetermined, as it did before.

**Tests.** `TestScripts/late`, `TestCommitsThatTheFeedHasOvertakenReadNothing` and `TestCommitCannotBorrowATimestampFromThePast`.
