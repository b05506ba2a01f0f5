# A lock beyond a page stopped a scan

**Found by** reading the code. We have shown it only on one range's logic.

**Symptom.** A scan was told of a lock on a key that its page did not reach, and got no rows until its client had dealt with that lock. No answer was wrong.

**Cause.** TiKV's Go scanner drops a locked key whose value turns out to be empty, so such a lock stops the whole page. The store looked at every lock that it had gathered, before it cut the page to its limit.

**Fix.** It looks only at the locks in the page.

**Cost.** None.

**Tests.** `TestScripts/read` in `internal/store/txn`.
