# Control nodes kept history for different times

**Found by** reading.

**Symptom.** If one control node had a shorter `--gc-ttl` or `--max-hold` than the others, history went early once it became the oracle. Nothing had warned of that.

**Cause.** Each node applies its own flags, and none knew its peers'.

**Fix.** Peers tell each other both flags, and log a warning when they differ. It is no refusal, and no node counts as down for it, because the flags are changed by restarting one node at a time.

**Cost.** Such a change logs the warning while it lasts.

**Tests.** `TestAControlNodeWarnsOfAPeerThatKeepsLessHistory` in `internal/control`.
