# Python's scan missed the writes of its own loop

**Found by** an outside tester. A scan gave 100 for a key for which `get` gave 200, and the transaction committed a wrong total.

**Cause.** The scan copied the writes when it was called, and yielded its rows later.

**Fix.** Each row is looked up in the writes as it is yielded. As in Go, keys that the loop adds are left out, so a loop that copies rows ends. Java's scan returns a finished map.

**Test.** `python/tests/test_scan.py`.
