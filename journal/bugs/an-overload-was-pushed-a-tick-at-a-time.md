# An overload's ordinary locks were pushed, a tick's worth at a time

**Symptom.** With 300 locks a tick that each lived 120 ms, some ticks pushed all 300. The test's limit had been raised from 128 to 301 to let that pass.

**Cause.** The pusher learnt that its age was too low only by pushing everything that had reached it. It then raised the age, let it sink, and did so again.

**Fix.** It counts the locks that have reached the age before it pushes them. If they are too many, it raises the age and looks at them
again in a later tick. Locks that outlive the highest age, 160 ms, are still all pushed.

**Test.** `TestAnOverloadIsPushedLittleAndAnOrphanInItStillIs` now allows one push a tick, which is the orphan's.
