# An id that was left out was confirmed

**Found by** a tester of the operator's tools, who read the code beside [another find](a-restore-revived-an-expired-id.md). A tester of the clients then showed it with no restore, by losing the stores' answers for a second.

**Symptom.** After a restore without ids, Go's `Once` gave a `ForgottenError` for a key that was not on record. The caller left that request out, and committed the rest of its batch. The next `Once` confirmed the request, which had never been applied.

**Cause.** `Once` locks the key before it asks, and the lock stayed whatever the answer. That was meant for a caller who knows that the request is new, but nothing said which kind of caller it was. Any other error, such as a deadline, did the same.

**Fix.** `Commit` refuses a transaction while `Once` has no answer for one of its keys. The caller can ask again, begin another transaction, or say with the new `AssumeNew` that it applies the request. The gateway says so once the history of the request's keys has dispelled the doubt.

**Other options.** To drop the lock would let a caller who goes on apply the request with no record, and so twice. To refuse only transactions with several keys would miss one key beside other writes. Neither needs a new call, but both guess.

**Cost.** A caller that goes on after a `ForgottenError` needs one more line. No earlier release has that error.

**Tests.** `TestADoubtedIDThatIsLeftOutIsNeverConfirmed` and `TestAKeyIsNotRecordedAfterOnceHasFailed`.
