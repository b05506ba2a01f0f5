# A second copy of a sink that stands by

## The problem

The copy of a sink that started last fences the earlier one, which exits. So two supervised copies took turns, and one copy meant that a lost machine stopped billing until somebody moved it.

## Options

Fencing already makes any takeover safe. A standby only needs a hint of when to start.

| The hint | Result |
|---|---|
| A lock in the destination | Rejected. Each kind would need its own, and files in S3 have none |
| The consumer's checkpoint has stopped rising | Rejected. It also stands still during a load, between hourly commits, and while a range has no quorum |
| **The running copy's report to the cluster is late** | Chosen. Control already keeps when it last heard from each sink |

Each report is a durable write in control, so only copies with `--standby` report every second. Control calls a report late after half a second more, and the standby must hear that for another second,
so that the running copy can report first after an outage of the cluster. In the test, on three crowded cores, a change reached PostgreSQL 2.5 s after the running copy was paused, and 2.6 s after it was killed.

Our first version registered its metrics at each turn, and so panicked the second time that a process took over. The test found that because it hands the sink back again.

**Test.** `TestAStandbyTakesOverFromAPausedCopyAndAKilledOne`.
