# One client ran the oracle ahead of real time

**Symptom.** A client that asked for the largest batches on 256 streams put timestamps 31 s ahead of the clock in 10 s, which shortens the
retention by as much. Others' requests waited up to 260 ms.

**Cause.** A millisecond has room for two batches of 131,072. The oracle took more from the following milliseconds, up to its durable mark. It then
raised the mark from the last timestamp given, and refused everybody until that was written.

**Fix.** A batch of more than 64 waits until it fits within 2 ms of the physical time, and waiting batches are served smallest first. See
[hostile-clients.md](../hostile-clients.md).

**Tests.** `TestTheLargestBatchesNeitherRunTheClockAheadNorKeepOthersWaiting` and
`TestLargeBatchesLeaveTheStoresHalfOfTheHeadroomWhileTheMarkIsStuck` in `internal/control/oracle`.
