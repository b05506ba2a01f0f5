# Reads that queued held copies of locks, uncharged

**Symptom.** Found by reading. In a test with the store's readers held up, 200 requests of a few bytes kept 32 MB, and were charged nothing for it. By that measure a store could be made to keep 10 GB.
On real processes we got only to 542 MiB, against 332 with the fix. Those were single runs on four shared cores, where in a like run the store refused most of the requests.

**Cause.** The loop copies the locks that a read meets: up to 16,384 for `ScanLock`, and 2,048 for a scan. The read then waits for a goroutine, and was charged only once it ran.
A store lets 8,192 reads wait so, and a few slow ones at the head of each connection's queue keep the others there.

**Fix.** A read takes that much of its reply's room before it joins the queue. If there is none, it drops the copies and waits for room, like any other.

**Cost.** Such a read has the loop list its locks again when its turn comes.

**Test.** `TestReadsThatWaitForAGoroutineAreChargedForTheLocksThatTheyHold` in `internal/store/tikv`.
