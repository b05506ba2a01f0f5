# A session in the replica role wrote past the guard

**Found by** an outside test of PostgreSQL's tools.

**How it showed.** After `SET session_replication_role = replica`, which loaders set by themselves, an `UPDATE` of the sink's table was taken. A sink without a history ran on with a sum of 5,091 for 101.

**Cause.** The guard was an ordinary trigger, and those do not fire in that role.

**Fix.** It is enabled `ALWAYS`, on the user's partitions too, and each start puts that back. A subscriber that has copied the schema has the trigger as well, so the function lets logical replication's workers through. They have that role and no query.

**Tests.** `TestACloseNoticesEveryOtherWrite/replica` and `/Copy`, and `TestASubscriberThatHasCopiedTheGuardTakesItsRows`.
