# Capture's log is a cache with gaps

**Problem.** Capture has many ways to lack changes: a log trimmed to `--disk`, a new node, a long absence, a torn or
corrupt file, a spill that fills the disk while a range is stuck, a horizon that passes the subscription. Each could
have its own recovery, and each recovery would be rarely run.

**Decision.** They are all one state, a *gap*, and a cursor reads a gap from the stores. A read of the log returns a frame
or says where the gap ends. That settled the rest:

- Nothing is synced. A frame is readable from memory when it is sealed, and another goroutine writes it.
- Damage needs no repair. The segment is cut short in memory where a checksum first fails. A start reads only the
  newest segment.
- A full spill drops its oldest run. The alternative, to stop reading the streams, can deadlock: the checkpoint may be
  waiting for a catch-up that is in one of them.
- After more than 10 s away a node starts from the present, so that only the readers who want the gap wait for it.

**No index.** Segments are at most 8 MiB, and a seek skims one. An index would be a second structure to recover.

**Readers keep no state but a position.** Files are opened for each read, and a read of the pending set picks the next
64 KiB afresh. That repeats a little work, and in return a stalled reader pins no file, iterator or snapshot.

**Frames end between transactions.** Cut by size alone, frames of wide transactions would seldom end at a checkpoint.

These were chosen by reasoning; the alternatives were not built.

**Measured**, with real processes on a 32-core machine that other work kept at a load average of 100 to 200:

| | |
|---|---|
| Replay of 2,040,000 changes of 250 bytes to one Go consumer, digests checked | 2.4, 3.0 and 3.0 million a second; on a later run of half as many, 1.9 to 2.4 |
| 1,000 stalled HTTP feeds at 1,500 commits/s | 265 MiB resident; the other consumers' p99 lag 60 ms, against 66 ms before |
| A transaction of 160 MiB with `--memory 128MiB` | 91 MiB resident |

**A wrong guess.** The shares were first taken of the whole of `--memory`. With 64 MiB, a node peaked at 84 MiB, since the
program alone has about 50 resident. They are now shares of the heap that is left. Through a stuck range, such a node
still peaked at 65 to 76 MiB, and used about twice the CPU, presumably on collecting, so 128 MiB is the least to rely on.

**How it is tested.** `FuzzEveryCursorKeepsItsPromises` runs the real pending set, log and cursors with 256-byte blocks
through repeats, stuck ranges, crashes and flipped bits, and checks every batch against a plain list; 3,800 seeds ran
clean. Of eight bugs planted by hand, the cursors' tests caught six. The other two undid guards that a cursor cannot
reach, which now have tests of their own.
