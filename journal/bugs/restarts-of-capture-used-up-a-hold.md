# Restarts of capture used up a hold

**Found by** a tester of the core.

**Symptom.** Run control with `--gc-ttl 2s --max-hold 12s`, and acknowledge a consumer. Cut the only capture node off from the stores, and restart it every two seconds for 24 s. Then mend the links.
The consumer gets `resume_too_old`, although it could read nothing meanwhile, and [an outage should not use up a hold](an-outage-used-up-a-hold.md). That happened in three runs of three. Without the restarts it resumes.

**Cause.** Until its checkpoint has moved, a capture node reports its starting point or the settled timestamp in its place, so that `status` shows a sensible lag (`countLagFrom`). Both rise with each start.
Control takes any rise for progress, and lets history age for two seconds after it.

**Fix, not yet made.** Have the report say whether the checkpoint has moved since the node started, and count only such nodes in `Captured`.

**Tests.** `TestRestartsOfACaptureNodeThatReachesNoStoreUseUpNoHold` in `internal/lab/conformance` is expected to fail.
