# `order=key`: the ordered walk, plus what arrived meanwhile

**Problem.** A change must go out on its first arrival and never again on that connection, although a catch-up repeats it
and the log later holds it too. Sums are by timestamp, not by delivery. The reader may start in the past or stall, and a
range may be stuck for hours, all in bounded memory.

**Options**, of which only the last was built:

- *A shared set of everything that waits*, to tell first arrivals. It grows for as long as a range is stuck.
- *An arrival number on each change in the log.* A cursor's state is then one number. But frames could no longer go to
  the socket as they are, and a reader that falls behind the log could not go on, since the stores know no arrival order.
- *An ordinary cursor that also sends arrivals while it waits*, and remembers what it sent. The ordered walk gives the
  checkpoints and sums, and skips what went early. Starting in the past and falling behind need no code: the cursor is
  simply never waiting.

A key's versions first arrive oldest first, so the memory is one timestamp for each key. To bound it while the
checkpoint is stuck, a cursor whose memory is full copies the frontier, sends whatever is below it, and forgets the keys
that this floor covers. The floor has steps only around the laggards. When that frees nothing, the cursor waits, which
costs latency and never a promise.

**Measured** from acknowledgement to delivery, with 6 stores at 1,500 commits/s and `--memory 64MiB`, on a 32-core
machine at a load average of 190:

| | p50 | p99 |
|---|---|---|
| Healthy | 4.2 ms | 14.7 ms |
| The first 10 s of a range without a quorum | 6.4 ms | 41 ms |
| The next 25 s, with the pending set over its budget | 16 ms | 84 ms |

**Limit.** If capture has given up waiting changes that a cursor had not read (a full spill, or a restart), any key might
have a version among them. That cursor sends nothing early until its checkpoint has passed them. If a range is stuck, it
[goes on without that range](bugs/key-order-stopped-at-a-gap-or-a-megabyte.md).
