# An old disk of control did not start after a peer's replacement

**Found by** an outside record of clients under faults.

**Symptom.** One control node had been replaced at a new address, and the others had been given the new `--peers`. One of those later came back with a disk from before, and exited at every start, so control stayed at two nodes.

**Cause.** A node accepted a command line that was older than its disk, but not a disk that was older than its command line.

**Fix.** The node asks the peers on its disk. If one of them, of the same cluster, shows replacements that lead to the given list, the node goes on as any old disk does. Otherwise it exits as before, so a mistake in `--peers` is still refused.

**Test.** `TestAControlNodeIsReplacedAtANewAddress` now ends with such a disk.
