# A flood of range look-ups stopped the oracle

**Symptom.** One writer kept 500 `GetRegion` calls open on each of 32 connections, and the checkpoint was 6 to 10 s old. TiKV's Go client makes the same flood in an overload.

**Cause.** Each call is a goroutine, and nothing bounded how many were runnable. The oracle's rounds and etcd waited their turns among them. The time went into
gRPC's setting up of calls, so refusing them would not have helped.

**Fix.** Once clients together send a control node over 128 KiB a second, it lets in 4 KiB of their bytes for each core and round of the scheduler, over gRPC and HTTP alike.
The rest wait in their sockets. Nodes and admins do not wait.

**Cost.** In a flood, an honest client's connection waits its turn among the others. Below that rate nothing waits, if the node keeps up. Stores and capture nodes [now take turns too](floods-of-calls-and-frames-starved-stores-and-capture.md).

**Tests.** `TestAFloodOfCallsWaitsInItsSockets` in `internal/node`. `internal/lab/surge` repeats the whole case with `-attack lookups`. With control on one core of a
very busy machine, the checkpoint was 10.3 and 9.9 s old before, and 1.9 and 0.7 s after.

A node that was short of CPU [still let in too many](a-starved-node-let-a-flood-in.md).
