# A restart of control was taken for a restore

**Symptom.** All of control restarted while a capture node could not reach it. A sink read there, stopped, and came back after `--gc-ttl`.
It got `history_diverged`, although no disk had been touched.

**Cause.** The node went on naming the old timeline, so the position lay beyond that timeline's end. The sink's hold kept the horizon at the
position, so its evidence was collected. Without evidence, any position beyond the end was refused.

**Fix.** A position now carries the oracle's mark as its capture node last heard it, and only that is compared with the end of the timeline.
A node cannot have heard a higher mark than control recorded, unless control was set back. [What that leaves undetected](../one-history.md#what-cannot-be-detected).

**Test.** `TestAPositionFromANodeThatMissedARestartOfControlIsNotRefused`.
