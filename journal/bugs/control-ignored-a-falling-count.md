# Control ignored a store whose count of synced writes fell

**Symptom.** A store whose machine is restored with its memory does not join again, so control never checked its disk. Only a peer could notice.

**Cause.** Control kept the highest count that it had heard, and dropped a lower one in silence.

**The first fix was worse than the bug.** Control ended the stream of a store whose count fell within one start, and the store set its data aside. It supposed that a late report could only be on a stream that the store had left.
But a store has two live streams to a node that `--control` lists under two names. With such a list and pauses of control of 1.5 s, two of three sound stores gave up their disks in one run, and all three in another.
A store also reports from two goroutines as it becomes ready and as it stops, so any restart could have done the same. And a restored store was not caught if it made up its count first.

**Fix.** The store judges. It sends a random tag with each count, and remembers the last 16,384. Each notice shows it the highest pair that this control node has heard, and a store that never made that pair gives up its disk.
No order of messages can accuse a sound store, and to make up the count does not make up the tag. Under the same pauses, no store gave up its disk.

**Left.** Control [records the tags](../unnoticed-restores.md) only once a second, peers still compare only counts, and the store takes part in its ranges before its first notice. The README lists that as a known issue.

**Tests.** `TestAStoreThatIsSetBackWithItsMemoryGivesUpItsDisk` and `internal/control/receipts_test.go`.
