# A hot key kept the checkpoint almost a second old

**Symptom.** `rangefeed verify` failed `returns-to-calm`, with and without a bulk load (seeds 683097723 and 697245310). For as long as
the hot key was written the checkpoint was 0.7 to 1 s old, although ordinary commits took 12 ms. No answer was wrong.

**Cause.** A lock is pushed once it is well past the usual life of a lock on its store, and every lock that a client ended counted
towards that. Writers that want a hot key keep their other locks while they wait, for a second or so, and nine in ten then roll back.
They outnumbered the other writers, so theirs was the median, and nothing was pushed before the greatest age, which is one second.

**Fix.** Only commits count. They show how slow the cluster is, which is what the age is meant to follow. The losers are then pushed,
within the same ration of calls. `TestTheLosersOfAHotKeyDoNotPutOffPushes` fails without this.
