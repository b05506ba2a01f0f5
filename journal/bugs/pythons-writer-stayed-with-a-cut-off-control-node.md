# Python's writer stayed with a control node that was cut off

**Found by** a tester of the fixes.

**Symptom.** One control node of three was cut off from the other nodes, but not from clients. After the next split, each read of an open snapshot of `rangefeed.writer` gave up, although its range was healthy.

**Cause.** Such a node answers look-ups from its old directory. The writer left it only when it gave no timestamp, and neither a read nor a repeated commit asks for one.

**Fix.** If one node has named the same failing leader for a second, the writer turns to the next.

**Cost.** While a range has no leader, the writer goes round the control nodes, and one that is silent then delays its requests by up to 3 s.

**Tests.** `python/tests/test_stores.py`. `TestPythonPackageIsTypedAndPassesItsOwnTests` runs it.
