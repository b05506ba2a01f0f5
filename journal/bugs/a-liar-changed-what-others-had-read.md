# A writer that broke the protocol changed what others had read

**Symptom.** A read at some timestamp found no value, and the key then got a version below that timestamp. Or a read gave a value that was then rolled back. The feed, the audit and the store agreed with each other,
and only the reader had been told otherwise. An honest transaction could so overwrite a change that it had not seen, without a conflict.
The simulation had excused the keys of its liar from being read. With readers on those keys, 2 seeds of 300 broke `snapshot-isolation`.

**Cause.** A read counted on the writer to keep to the protocol, in five places.

| The read | The writer then | Now |
|---|---|---|
| Took no notice of a prewrite in flight | committed at a timestamp that it had taken before the reply | The read waits for such a prewrite, if its locks could commit at or below the read |
| Passed a secondary, since it had pushed the primary in the same range | committed the secondary below that push | The commit is refused |
| Passed a secondary, or read through it, on the primary's word | had just ended it otherwise, in an entry that was still in flight | The read waits for that entry |
| Passed a secondary on the primary's word, while a prewrite of another key was in flight | committed the secondary below that word, since the new lock had lowered their common bound | The primary's word is kept apart, and the commit is refused |
| Passed a lock whose primary was itself a secondary | committed that key, and the next leader followed it | The read waits until the lock is gone |

**Cost.** A read of some keys can wait one round of Raft for a prewrite of one of them, and a scan for any prewrite in its range. That prewrite must have begun before the read's timestamp was taken.
The read then meets the lock, which it used to miss. Reads of the latest value wait for no prewrite. We have not measured this in the benchmark.

**Tests.** `replica/repeatable_test.go`. The simulation now scans its liar's keys too. With four more readers on those keys, 1,500 seeds passed.
With eight readers and a quicker liar that also misnames its primary, 22 seeds of 1,000 failed before the fix, and none of 5,000 after it.
