# A write that failed in mid-record stopped a control node for good

**Symptom.** `rangefeed verify --seed 124 --controls 1 --stores 3 --captures 1` filled the lone control node's
disk for a tenth of a second. The node stopped with a clear message, as it should. Every later start failed with
`proto: cannot parse invalid wire-format data`, and the cluster was lost.

**Cause.** The failed write had left 4 of the 99 bytes of a record in etcd's log. etcd repairs a torn record only
if a whole 512-byte sector of it is zeros; anything less counts as corruption. With three control nodes this had
been hidden, because a node that cannot start etcd rejoins as a new member. It would have shown there too, had two
disks filled at once.

**Fix.** Before etcd starts, `quorum.dropTornRecord` finds the first record that does not decode. If nothing but
zeros follows from inside it to the end of the file, its write never finished and it was never acknowledged, so it
is erased. Other damage is left for etcd to report.

**Test.** `TestALoneNodeStartsAfterAWriteThatStoppedInMidRecord`, which failed before the fix. The directory
from the failed run starts too.

The same run showed a fault of `verify` itself. It hung instead of failing, because client-go's `Begin` waits
for the oracle without a deadline. The clients now take their own start timestamps.
