# A deletion unguarded a rolling snapshot

**Found by** a tester of the core.

**Symptom.** A name alone was served amid a rolling snapshot, if another name of its family had been deleted meanwhile, or if it had once been deleted itself and its reader had reconnected.

**Cause.** The feed raised the name's mark with its request's count of deletions. Control refused a stale count, which the node took to mean that the name was gone. So the next partial acknowledgement passed the mark.

**Fix.** Control checks no count for that call. It creates and moves nothing, so a late copy can at worst delay a resumption.

**Test.** `TestANameAloneDoesNotResumeARollingSnapshot`.

A tester of that fix deleted the name itself amid its snapshot, and the next acknowledgement brought it back with no mark. An acknowledgement that is known to be partial, by its history or by the Go client, now sets the mark first.
The same tester found that the Go client of `d2c6d7c4` refused the new history of a whole checkpoint when it merged shards. Over gRPC it now goes only to a client that asks for it.
