# Any client could take a node to gigabytes, by whatever the door did not count

**Symptom.** Gzipped health calls took a store past 6 GiB in 10 s. Errors that were never read, or short HTTP headers before a body that never came, took
control past 3 GiB. So, nearly, did one `BatchScanRegions` that named the keyspace 100,000 times. A store's open calls could each send 2 MiB ahead: 32 GiB.

**Cause.** The door charged only the requests and replies that reached an interceptor, and only on control and capture nodes.
Reading gRPC's source showed five more ways. It decodes a request and then waits, before any interceptor, to hear that it is the last. Many unfinished requests
could be finished, and so decoded, at once. A reply that the client had asked to have compressed was copied out of our sight. A call that we refuse by its
headers keeps its timer until the client's deadline, which may be years away. And the health server keeps every name that was ever watched.

**Fix.** Every node, a store too, now charges at the socket: each frame and each ended call until gRPC's queue has been seen empty, HTTP headers as they arrive,
and an unfinished request as if it were decoded. The rest is [hard limits](../../internal/memaccount/doc.go): on headers, on the words of an error, on a store's health requests,
and on the time to finish a request or to read, from which feeds are exempt. The spans of a scan must ascend, as TiKV's clients send them.

A store keeps its wide windows, and counts for each call what has arrived and its handler has not yet asked for. Of 256 MiB in all, a connection may have less than is left, and then waits in its
socket for its own handlers. What a handler is waiting for does not count, so half-received requests cannot block each other. Handlers also copy each frame as it comes: kept apart,
frames of one byte took 45 times their size, which was 3 MiB for each call.

Control and capture nodes count the same, and charge it. A stream that waited for timestamps could send 64 KiB ahead for a charge of 8. That alone did not lower the peak of
one such flood on a crowded machine, which was 1.3 to 1.4 GiB. Three things were missing. A waiting frame takes about 70 bytes beside its data, so calls held up to five times their charge. An idle stream took
12 to 16 KiB with its stack, and was charged 8. And control set no limit for its collector. Now each waiting frame counts 128 bytes on every node, a call to control or capture 16 KiB,
and control tunes its collector as a store does, from 512 MiB. The flood reaches 750 to 840 MiB. What is over the charge is the program, and closed connections that have yet to be collected.

A review found that gRPC also keeps a frame's padding, which takes nothing of the window, and rounds its buffer up. Padded frames of one byte held 2.5 times their charge, and unpadded ones 1.2 times.
A waiting frame now counts its whole buffer, on every node. `TestAClientIsChargedForThePaddingAndTheBuffersOfFramesThatWait` shows it.

**What failed.** We first cut a store's window to 128 KiB, and undid that. After a surge on one range
at eight times its capacity, the cluster then committed next to nothing for as long as we watched, in 12 runs of 12 on a quiet machine. With 2 MiB all 12 were calm within 10 s. We infer that the queue moves into the client, where
commits wait behind prewrites. With 512 KiB and 1 MiB it took 11 s or more. Fewer calls would bound it too, but 2 GiB allow only 256 processes of TiKV's Go client.

**Cost.** TiKV's service still takes gzip, which it unpacks within its own limits. A connection that waits for its handlers holds up all its calls, and is cut off as stalled if that lasts for seconds.
A control node takes about 15,000 open calls, where it took 30,000.

**Tests.** `door_test.go` in `internal/node` has one for each way, `intake_test.go` those of the windows, and `frames_test.go` in `internal/store/tikv` that of tiny frames. `uncharged_linux_test.go` in `internal/lab/hostile` has the first attacks, on real processes, and `control_memory_linux_test.go` the flood.
