# One small message made a store hold gigabytes

**Symptom.** A batch of 600 Gets of one 4 MiB value is 25 KB on the wire. If its sender never read, the store grew
from 138 MiB to 4.8 GiB, and stayed there.

**Cause.** A stream was bounded by the weight of its requests, and a Get weighs the same whatever it returns. Each
read also had a goroutine and a snapshot of its own. Nothing bounded the streams, or the connections together.

**Fix.** A read asks for room as its reply grows, and waits without a snapshot if there is none. Replies stay charged
until gRPC has written them, and a client that does not read is cut off. See [client-memory](../client-memory.md).

**Test.** `TestOneSmallMessageCannotMakeAStoreHoldGigabytes`, and `internal/store/tikv/bounds_test.go` for each limit.
