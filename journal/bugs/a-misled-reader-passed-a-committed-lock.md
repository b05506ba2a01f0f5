# A misled reader passed a committed lock

**Symptom.** A read missed a key of an acknowledged commit, or returned a value that had not been committed.

**Cause.** TiKV's clients remember a transaction's fate by its start alone, and name it in their reads as resolved or committed. The store believed them. But any writer can take a lock with another's start and a primary
of its own, and so teach a reader the wrong fate.

**Fix.** What a reader says is only a reason to ask the lock's own primary. The read passes the lock once a push has shown that it cannot commit at or below the read's timestamp, and reads through it once a push has brought the commit.

**Cost.** Such a read takes a tick and a push longer, unless the store has the answer already.

**Left.** A reader at the highest timestamp of all is still believed when it passes a lock whose fate the store does not know. A push's answer is only a bound in the past, and cannot show that nothing has committed by now.
To wait for the lock instead would stop such reads for the length of any long transaction.

**Tests.** `TestAReaderThatWasMisledAboutAFateReadsNothingWrong`. `TestAReaderOfTheLatestValueThatWasMisledAboutAFateReadsNothingWrong` is an expected failure.
