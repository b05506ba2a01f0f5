# The PostgreSQL sink misjudged silent connections

**Found by** a tester of the fixes.

**Symptom.** [The fix for forgotten connections](the-postgres-sink-stayed-with-a-forgotten-connection.md) had four faults. A firewall that forgot the sink's connection three times held it up for 12, 19 and 37 s, and longer each time. On a link of 4 Mbit/s it gave up a connection that was carrying a statement.
Behind PgBouncer in session mode, which had dropped the silent client, it ended the session of another program with the same role, in mid-transaction. With no other program there, it never left the connection.

**Cause.** The patience doubled for every request, and fell only if a connection had lasted an hour. A write showed no progress until all of it had gone. And a session was known by its process alone, which a pooler lends to its next client, even to the probe.

**Fix.** Only a request of over 8 KiB gets more patience, and writes go in steps of 32 KiB. The sink ends a session only if that still has a sink's `application_name`, and a probe that finds itself in the session knows that it is gone.

**Cost.** One system call for each 32 KiB.

**Tests.** `TestOnlyALongRequestIsWaitedForLongerEachTime`, `TestALongWriteShowsItsProgress` and `TestPostgresSinkLeavesASessionThatAPoolerHasLentAndDoesNotEndIt`.
