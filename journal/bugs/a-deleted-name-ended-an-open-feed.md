# A deleted name ended an open feed at a restart of control

**Found by.** A tester of the feed.

**Symptom.** A consumer was deleted while its feed was open. When all control nodes were restarted, `tail` exited with "the count of deletions is 1", and the Python reader with a `KeyError`.

**Cause.** A feed that enters a new timeline is admitted again, and that tried to create its consumer with the first request's count.

**Fix.** The second admission leaves the consumer alone.

**Cost.** None.

**Tests.** `TestAnOpenFeedOutlivesItsNameThroughARestartOfControl`.
