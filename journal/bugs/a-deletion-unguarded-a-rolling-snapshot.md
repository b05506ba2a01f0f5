# A deletion unguarded a rolling snapshot

**Found by** a tester of the core.

**Symptom.** A name alone was served amid a rolling snapshot, if another name of its family had been deleted meanwhile, or if it had once been deleted itself and its reader had reconnected.

**Cause.** The feed raised the name's mark with its request's count of deletions. Control refused a stale count, which the node took to mean that the name was gone. So the next partial acknowledgement passed the mark.

**Fix.** Control checks no count for that call. It creates and moves nothing, so a late copy can at worst delay a resumption.

**Test.** `TestANameAloneDoesNotResumeARollingSnapshot`.
