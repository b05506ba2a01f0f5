# Replays waited behind audits

**Found by** a tester of the core.

**Symptom.** Write 200,000 small changes to one range, and restart capture with an empty directory. Keep 160 audits of those changes going, so that each of the store's scans waits for ten seconds or more. Then replay them as 32 partitions.
One reader had neither a change nor a checkpoint for a minute, and several had no change for longer. Four readers all had changes within 45 s. In our runs every reader went on in the end, so only the test shows a wait without an end.

**Cause.** A replay's scan that has brought nothing for five seconds makes way for readers that wait for memory, since it is probably waiting for a range without a quorum.
It cannot tell that from a place in the store's queue. It loses that place, and those that follow it wait just as long, and make way in their turn.

**Fix.** A reader's patience [doubles each time that it has made way](a-replay-of-quiet-keys-kept-losing-its-turn.md). That ends the wait without an end. It did not shorten the wait on real processes, which lasted until the first audits had ended.

**Cost.** It has none of its own.

**Tests.** `TestManyReplaysAllGoOnBehindALongQueueOfScans`.
