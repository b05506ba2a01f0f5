# Python's writer hung after a signal or a fork

**Found by** a tester of the clients. `commit()` hung after about 30 alarms, and 84 of 182 forked children hung.

**Cause.** An exception from a signal's handler can leave a lock of grpcio's channel held. And gRPC skips its own handling of a fork while another thread is in a call, so the child inherited connections and held locks.

**Fix.** Each call runs in a thread of its own, where no handler runs, and its caller waits for a bounded time. Dropping the channel after an exception was not enough, since other threads may already wait for its lock. A fork waits for the calls under way, and closes the channels. The routes need no lock any more. A child cannot write to its parent's transaction, since two different sets of writes would have one name.

**A wrong guess.** With all channels closed, a child still hung now and then under load, apparently because gRPC was shutting down during the fork. One idle channel now stays open.

**Cost.** Each request starts a thread, and the parent connects again after a fork.

**Test.** `TestPythonsWriterSurvivesSignalsAndForks`.

## What a tester of the fix found

Both are open. With two threads writing in the parent, a child hung in `grpc.insecure_channel` after 529 forks in one run, and 1,002 in another. A thread of gRPC probably held a mutex at the fork.
And Python discards an exception that is raised in a fork's hook. So a handler's `SystemExit` is lost while the fork waits for calls, which the fix has made far likelier.
