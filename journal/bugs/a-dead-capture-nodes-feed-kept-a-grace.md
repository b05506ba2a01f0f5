# The feed of a dead capture node kept a consumer's grace

**Found by** a tester of the core.

**Symptom.** A reader had read on beyond a forced horizon, and died with its capture node. It came back by name and was refused, but collection still waited for 90 minutes.

**Cause.** [An open feed keeps the grace](a-look-ended-the-grace-of-a-living-consumer.md), and control remembers a capture node's last report for ten minutes.

**Fix.** The feeds of a node that is down count only if another control node hears it, or cannot be asked.

**Cost.** A roll call of control for such a refusal.

**Tests.** `TestTheFeedOfADeadCaptureNodeDoesNotKeepTheGraceOfAConsumer`.
