# A stale Iceberg record cost a tag its files

A sweep takes the files of recent snapshots from the log's records, and reads the manifests only of the snapshots that are older than those. It assumed that the log has no gaps.
But a copy that was paused amid a commit creates its record in a place that has been swept. If `--retain` was then raised, the sweep took that record for the beginning of the log, and deleted the files of every tag in the gap.

A sweep now stops at the first gap. We found this by reading the code. The test is `TestARecordInASweptPlaceCostsNoTagItsFiles`.
