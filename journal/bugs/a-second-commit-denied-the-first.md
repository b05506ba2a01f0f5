# Go's second `Commit` denied the first

**Found by** an outside tester. After a lost answer, a second `Commit` said "begin another" of a transaction that had committed, and the program paid twice.

**Cause.** `Txn` remembered that it had been sent, and not its outcome.

**Fix.** It keeps the outcome and returns it again. An unknown one is first put to the stores, as in Python and Java.

**Test.** `TestASecondCommitGivesTheOutcomeOfTheFirst`.
