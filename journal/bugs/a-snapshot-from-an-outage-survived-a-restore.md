# A snapshot from during an outage was accepted after a restore

**Symptom.** The disks were copied while one range had no quorum. A row of another range was then written, and a snapshot delivered it 12 s later.
After the restore its position got 200, although the stores lacked the row.

**Cause.** Nothing settles during an outage, so the position claimed no more to be settled than the copy had. A new feed's evidence reaches
back ten seconds at most, so it missed the row, and matched.

**Fix.** The oracle's mark keeps rising through an outage. [A position now claims it](a-restart-of-control-was-taken-for-a-restore.md), so a copy
from more than about a second earlier refuses it without any evidence. We did not lengthen the evidence: every new feed would have had to read the whole outage first.

**Test.** `TestASnapshotTakenDuringAnOutageIsRefusedAfterARestore`.
