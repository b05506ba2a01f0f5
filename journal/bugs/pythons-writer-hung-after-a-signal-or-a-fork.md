# Python's writer hung after a signal or a fork

**Found by** a tester of the clients. `commit()` hung after about 30 alarms, and 84 of 182 forked children hung.

**Cause.** An exception from a signal's handler can leave a lock of grpcio's channel held. And gRPC skips its own handling of a fork while another thread is in a call, so the child inherited connections and held locks.

**The first fix failed.** It ran each call in a thread of its own, had a fork wait for the calls under way, and closed the channels. We then guessed that gRPC's shutdown was at fault, and kept an idle channel open.
A tester of the fix still saw a child hang in `grpc.insecure_channel`, after 529 forks in one run and 1,002 in another. The fix also made a new bug: Python discards an exception in a fork's hook, so a program whose fork was waiting there ran on after SIGTERM, in 8 of 8 runs.

**Fix.** The writer uses grpclib, which has no threads of its own. One thread runs its event loop, and callers hand it their requests through queues that take no lock. A child leaves its parent's loop alone, and starts another. A fork waits for no request. The tester's script then passed 5,109 forks.

**A tester of that fix** found three new bugs, all from leaving host names to asyncio. Its threads end with the main one, so nothing could be dialled afterwards. It imports them late, so an early child got half a module. And it always tries a name's first address first, so one paused node stopped the writer. The loop now resolves names itself.
The tester's script then still failed, since a child inherited a lock of `getaddrinfo`. So a fork waits for look-ups, for up to a second.

**Other options.** A blocking connection for each call needs no thread, but a commit to a thousand ranges would open a thousand at once. A process beside each child could keep grpcio, at the cost of an interpreter for each.

**What remains is Python's own.** The hook of its `logging` module can still swallow a signal that comes during the fork itself, as in any program. That happened in one of the script's eight runs.

**Cost.** Users must install the extra again. HTTP/2 is now spoken in Python, under the interpreter's lock.

**Tests.** `TestPythonsWriterSurvivesSignalsAndForks`, and `python/tests/test_channels.py`.
