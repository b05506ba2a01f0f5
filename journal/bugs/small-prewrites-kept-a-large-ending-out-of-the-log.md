# Small prewrites kept a large ending out of the log

**Symptom.** In the simulation, about one in 150 of the runs that fill a store had the checkpoint held for over 2 s, by a committed transaction whose last locks stayed.

**Cause.** Raft refuses an entry that would take a range past its limit on uncommitted bytes, unless nothing else is in flight. The feed's step tried again once a tick, and found some small write in flight nearly every time.

**Fix.** When an entry that releases locks is refused so, the range takes no new locks for two ticks.

**Cost.** Prewrites to such a range wait 40 ms, and longer if the ending is refused again.

**Test.** `TestSmallPrewritesDoNotKeepALargeEndingOutOfAFullLog`, and the simulation's client that fills a store.
