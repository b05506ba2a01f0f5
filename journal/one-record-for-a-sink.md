# One record for a sink

## The problem

`status` had a line for each partition, with no tables, masks or filters. Nothing could pause a sink: stopping its process started its standby, and `consumer delete` was undone within seconds.
A sink that a lock in PostgreSQL had blocked for 40 s showed `running`, with an unrelated error from 18 minutes before.

## What is built

The record that keeps a sink's discards now also has its definition, with a revision, and an admin's order to pause. Backups, their logs and standbys carry it.
Each process asks for the record before it first connects, and then every two seconds. A report says what the process has been waiting for.

| How a sink pauses | Verdict |
|---|---|
| The process exits | Its supervisor or its standby starts it again |
| The run ends, and a new one begins at the resume | It would repeat `--resend`, and an old copy could fence the newer one that was started during the pause |
| The answer to a report carries the order | Reports are writes, and are up to five seconds apart |
| **The connection ends where it already ends for a later owner, and the next one waits** | Chosen. The reports and the holds go on, and nothing new must be safe to interrupt |

Only the last was built. It costs a read of control every two seconds for each process, and a partition that is inside a call to its destination pauses only when that returns.

## What is not built

The record does not yet replace anything. The plan is for control to give each owner an epoch, in place of the reports' part in ownership and standbys, and for `--resend`, `--drop` and `--discard` to become orders.
The slots of consumer groups have such an epoch and a lease. A sink should take those when its workers come to share slots, and not get a third mechanism first.
