# Key order stopped at a gap, or at a megabyte

**Symptom.** While one range had no quorum, a feed with `order=key` delivered nothing of the healthy ranges:

1. once it met a gap in capture's log, after a restart of the node, or because the spill had given up changes that it had not read;
2. with `before=true`, once it had postponed 1 MiB of that range's changes.

**Cause.** A gap is read from the stores for all of a feed's keys at once. And postponed changes had to be kept, since nothing could bring them back in their keys' order without repeating others.

**Fix.** A change may be repeated after a reconnect. So in both cases the feed waits for 5 s, and then leaves out the stuck ranges altogether. It sends no more checkpoints, and closes when one of those ranges is back.
The reader resumes from its last checkpoint, as after any break. Nothing has to be remembered but which ranges were left out.

1. The cursor begins a new walk of the other keys, from its checkpoint. It does so only if it has delivered nothing above that. Otherwise the feed closes first, and the resumed one takes the detour.
2. The feed drops the postponed changes, and every later one in their ranges. It keeps one of each range, and asks for its previous value to learn when the range answers.

**Cost.** The other keys pause for 5 s, and again after each reconnect. With `before=true` and paused stores we have measured 11 to 15 s.
Python's reader of several nodes also leaves each after a few heartbeats, and went without changes for up to 17 s. When the range returns, all that was sent since the last checkpoint is sent again. Our clients drop those repeats.
A reader of the HTTP feed sees its stream close where it used to wait and go on.

**Limits.** A feed still waits if the stuck ranges cut its keys into over 1,024 spans, or if the bounds of those that it has dropped take 1 MiB.
It also waits for every range of its keys after a new timeline has begun, which may have been a restore.

**Tests.** `TestKeyOrderGoesOnThoughCaptureRestartsWhileARangeHasNoQuorum` and `TestKeyOrderWithPreviousValuesGoesOnPastMegabytesOfARangeWithNoQuorum` use real processes.
See also `TestByKeyGoesOnPastAStuckRangeAfterARestart`, `TestByKeyGoesOnPastAStuckRangeThoughItHadNotReadWhatTheSpillGaveUp`, `TestByKeyThatKeepsUpWithAFullSpillIsNeverReopened`,
`FuzzDetoursKeepTheCursorsPromises`, `TestKeyOrderGoesOnHoweverManyChangesLackTheirPreviousValues` and `TestDroppedChangesComeOnceAndInOrderWhenTheirRangeReturns`.
