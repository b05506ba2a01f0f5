# Nodes that are half alive

**The problem.** Every timeout in the system waits for silence. A node whose disk hangs, or whose loop is stuck, is not silent:
other goroutines go on answering for it. [One such store](bugs/store-hung-on-a-failed-log.md) held the checkpoint for good, so we
looked for the rest.

## What happened

To make a disk hang without root, a node is started behind a seccomp filter, and the kernel asks the test before each sync, write
in place and creation of a file ([`fault.Gate`](../internal/lab/fault/gate_linux.go)). The fault seam would have needed no help
from the kernel, but cannot reach inside etcd. One disk hung at a time, under one writer and one reader, on 8 cores of a busy machine:

| The disk of | Before | Now |
|---|---|---|
| A store, under small writes | It lost its leaders in 2.4 s, as a slow store. It still had its replicas after 90 s | The same, and its replicas are replaced 10 s plus `--repair-after` later |
| A store, under 1 MiB writes, which stop its loop too | The same, and the writer waited 32 s | The writer waits 8 s |
| The oracle | In six runs of seven it had a successor in 3.4 s. In one, [no timestamp](bugs/oracle-with-a-hung-disk-kept-its-place.md) came for as long as the test ran, over 8 minutes | The slowest write is checkpointed in 3.2 s, and mostly in under half a second |
| The oracle's database, but not its log | No timestamp, in the same way | The slowest write is checkpointed in 3.7 s |
| A capture node | [Its reader stayed](bugs/reader-stayed-on-a-hung-disk.md), with no checkpoint, for all 90 s | The reader is on another node after 10 s |

"Now" is from two to ten runs of each test. "Before" is from one, but where it says otherwise.

## The options

- **End the process.** It is the simplest, and a supervisor starts it again. But a mistake is then final where there is no supervisor,
  and storage that many nodes share would end them all at once. A process that waits for its disk often cannot be killed anyway.
- **Let control judge.** It already hears each store's delays. But they go stale when the reporter is the one that hangs, it would do
  nothing for clients that wait on the node, and each role would need a rule of its own.
- **Play dead.** This was chosen. The node hangs up, refuses every call, and tells control nothing. Everyone else already knows what
  to do about that. If the work does end, the node comes back as after a partition, so a mistake costs only some reconnections.

It is [one mechanism](../internal/node/stuck.go) for all roles. They mark the work that must end: each call on the disk, a turn of
the store's loop, a read of control's records. A node is stuck when one piece has lasted 10 s. `/metrics` and the profiler stay open, since
the goroutines are what one then wants to see.

**Ten seconds of what?** Of the process's own ticks, each counting for at most half a second. So SIGSTOP, a frozen VM and a
starved process add next to nothing. And it is one call that must last so long: a disk that is only slow, however far behind, never does it.
Ranges do not wait for this limit. Peers give up on a stuck loop in 500 ms, and control moves leaders off a stuck sync in 2 s.

## Panics that hung

A panic runs deferred calls before it ends the process, and `defer wg.Wait()` then waits for goroutines that nobody has told to stop.
Reading found five such waits beside the store's. With a bug in placement, the oracle would have gone on giving timestamps, and placed nothing
ever again, without a word. None was seen to happen. `TestADeferredWaitIsFollowedByADeferredCancel` keeps them out.

An error, unlike a panic, was already safe everywhere: each role's goroutines are one `errgroup`, whose end closes the port.

## Still open

- A request already inside a stuck store waits out the 10 s, and so does a reader on a stuck capture node.
- Capture is watched only at its disk, and control at its disk and records. A deadlock elsewhere in them would go unnoticed.
- A panic in an HTTP handler is logged by `net/http`, and does not end the node.

We know of no way to reach either of the last two. No hunt has seen a deadlock, and `FuzzNoHTTPRequestCrashesANodeOrIsItsFault` fails at any such panic.
We leave the panic as it is, since to end the node would let any client that found one stop every node in turn.
