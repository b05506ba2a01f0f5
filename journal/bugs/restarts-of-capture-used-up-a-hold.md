# Restarts of capture used up a hold

**Found by** a tester of the core.

**Symptom.** Run control with `--gc-ttl 2s --max-hold 12s`, and acknowledge a consumer. Cut the only capture node off from the stores, and restart it every two seconds for 24 s. Then mend the links.
The consumer gets `resume_too_old`, although it could read nothing meanwhile, and [an outage should not use up a hold](an-outage-used-up-a-hold.md). That happened in three runs of three. Without the restarts it resumes.

**Cause.** Until its checkpoint has moved, a capture node reports its starting point or the settled timestamp in its place, so that `status` shows a sensible lag (`countLagFrom`). Both rise with each start.
Control takes any rise for progress, and lets history age for two seconds after it.
A control node that had just started made the same mistake with the first checkpoint that it heard, however long that had stood.

**Fix.** The report says whether the checkpoint has moved since the node began to read, and `Captured` counts only the nodes whose has. The first value that a control node hears is only what it compares later ones with.

**Cost.** After a start of control or capture, history begins to age up to a second later.

**Tests.** `TestRestartsOfACaptureNodeThatReachesNoStoreUseUpNoHold` in `internal/lab/conformance`, and `TestTheFirstCheckpointThatANodeHearsIsNoProgress`.
