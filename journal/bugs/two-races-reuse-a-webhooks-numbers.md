# Two races reuse a webhook's numbers

**Found by** a tester of the sinks, who read [the fix for copied outboxes](a-returning-webhook-reused-numbers.md).

**Symptom.** Two different events get one stream and number, so the endpoint drops the second as a repeat.

**Causes.**

- One copy of an outbox has a commit that was never announced. Its sink passes the check for a later owner, and a sink on a copy without that commit then makes and posts one of its own. The second check compares only lengths, which are now equal.
- A sink is paused, a copy of its outbox runs, and `consumer delete` makes the cluster forget that copy. Only a sink that starts takes a missing record as a reason for a new stream. One that wakes goes on.

**Fix.** A number is sent only once [the cluster has reserved it by a compare-and-set](../reserving-a-webhooks-numbers.md).

**Tests.** `TestWebhooksThatStartTogetherOnDivergedOutboxesUseNoNumberTwice`, `TestAWebhookThatWakesUsesNoNumberAgainAfterACopyHasRunAndItsNameWasDeleted`, `TestACommitIsTakenOnlyAfterTheOneThatItNames` and `TestOnlyReservedBatchesStayInAStreamThatTheClusterHasForgotten`.
