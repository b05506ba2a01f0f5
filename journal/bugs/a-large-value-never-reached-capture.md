# A large value never reached capture

**Found by** a tester of the core, who narrowed the links of real processes.

**Symptom.** Start three stores and a capture node. Limit what the stores send to that node to 8 Mbit/s, and commit one value of 4 MiB, which needs four seconds on that link.
In three runs of three the checkpoint had not passed it after a minute, although 60 MB had crossed the link. `status` blamed the range for having no quorum, and the node logged that the store had sent nothing.
The same bytes as eight values passed in four seconds.

**Cause.** `silence` in `internal/capture/subscriber` is reset only when a whole frame has arrived. After three seconds the node hangs up and subscribes again, and the store begins the same frame again.
[Raft's transport had the same bug](a-large-entry-never-crossed-a-slow-link.md). By our reading, small values can do it too, since a scan sends up to 1 MiB as one frame.
When 32 stores shared 40 Mbit/s after a pause of capture, 39 streams were broken in this way, but enough frames got through, and the node caught up.

**Fix.** Any bytes that are read from the connection are a sign of life. Each stream has a connection of its own, and gRPC's pings come too seldom to hide a silence.

**Cost.** Capture stays with a store whose bytes still come, however slowly.

**Tests.** `TestALargeValueReachesCaptureOverANarrowLink` in `internal/lab/conformance`.
