# Fuzzing

**The problem.** A node must survive whatever bytes its disk or the network hands it. The first fuzz tests covered the formats that we
wrote ourselves. But most messages are protobuf, which decodes anything, and the danger is in what a handler then does with it.

## What is covered

`make fuzz` runs them all. Their seeds, and the inputs that once failed, run in `make test`.

| Bytes | Where the tests are |
|---|---|
| Any gRPC method and HTTP route of any node, in a running cluster with data | `lab/hostile` |
| The HTTP/2 frames of a client's connection, as their unfinished requests are counted | `node` |
| TiKV's requests, through to their effects | `store/tikv` |
| Parameters and bodies of HTTP, timestamps, certificates' names | `httpapi`, `timestamp`, `certs` |
| Between stores: a connection, a frame, its header, a snapshot's chunks, a log entry | `store/transport`, `store/replica`, `store/support`, `store/txn` |
| What a store then does with a peer's messages, a snapshot's header, a question about a primary, a step | `store/replica` |
| Between store and capture: frames, subscriptions, reads of history and their answers, blocks of changes | `lab/streamtest`, `backfill`, `change` |
| To and from control: reports, notices, hellos | `control/live`, `uplink`, `control/quorum` |
| To a client: batches, a node's description, errors, ranges | `client`, `proto/pb`, `httpapi`, `adminapi` |
| A store's disk: versions, locks, the journal, replicas' records, tables' time filters | `store/mvcc`, `store/txn`, `store/replica`, `store/raftlog`, `store/engine` |
| Capture's disk: segments, frames, spilled runs | `capture/log`, `capture/pending` |
| Other files: the directory's marker, the memory of the cluster, control's identity, the end of etcd's log | `node`, `uplink`, `control/quorum` |
| A sink's progress, and Parquet's manifest | `sink`, `sink/parquet` |
| Control's records of the oracle, the horizon, the sinks and the stores, through the cores that use them | `control` |
| Control's answers to `client/kv`: timestamps, ranges and stores | `pdconn`, `client/kv` |
| OpenSearch's replies, through a start, a change, a commit and a search | `sink/opensearch` |
| The bounds of PostgreSQL's periods, and the keys that a close reads back | `sink/postgres` |
| Python's lines of a feed, errors, saved positions and protocol buffers | `python/tests/test_fuzz.py`, which mutates samples at random, and is not run by `make fuzz` |

Not covered: a store's identity (one protobuf of three numbers), and the SQL that reads PostgreSQL's rows of periods, whose types the server checks.

## What is asked of a node

A client may send anything, and no node may crash. A peer that lies is outside the fault model, and Raft itself panics at a commit index
beyond its log. So there the test asks less: a store may stop at an assertion, but never at a nil pointer or an index out of bounds.
A step from control must do better, because it goes into the log, where it would stop every replica again at each restart.

## What was found

- [Steps with bad ids](bugs/bad-step-broke-a-range-for-good.md): one kind by a seed, the other after 8,500 inputs.
- The Go client counted a node that claimed shard 2/2 towards a whole set of shards, and would have read no key of shard 1/2. No node of ours
  says so. It is now passed over.
- A forged snapshot makes a follower and its leader argue without end. That is a lie which no store can tell from the truth, so it was the test that
  changed: it no longer waits for them to fall quiet. The input is kept. The test of a peer's messages had been loosened with it, without need.
  It demands quiet again, and passed 575,000 inputs so.
- [Malformed replies](bugs/malformed-replies-crashed-a-sink-and-fooled-a-client.md) to a sink and two clients. The tests of the last five rows came later. Each Go one ran for a minute, and Python's for a minute together.

All 47 earlier tests ran for a minute each, with two workers on a busy machine. Those of `lab/hostile` and the four that put a store through a peer's or
control's messages then ran for 150 s more. A test with a whole cluster or several stores manages only 20 to 1,500 inputs a second, so this is a
shallow search. Go's driver once reported "context deadline exceeded" as its time ran out, with no failing input; `make fuzz` counts that as a failure.
