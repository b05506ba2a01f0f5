# An upload to S3 that had stalled held the sink for ten minutes

**Found by** a tester of the fixes, by reading.

**Symptom.** Load 20 MB into S3 through a proxy that stops reading one connection in the middle of an upload, as if a firewall had forgotten it. The Parquet sink logged nothing, and had not gone on after the four minutes that we watched. Nothing is lost.

**Cause.** The client waits a minute for an answer, but only from when it has sent the whole request. A file that does not fit the kernel's buffers was left to the ten minutes that a transfer may take.

**Fix.** An upload of which the connection has taken nothing for 90 seconds is given up, and the sink connects again.

**Cost.** None.

**Tests.** `TestUploadToS3IsGivenUpOnceItHasStalled`.
