# Closing a billing period without reading the whole table

A large ledger now [closes by lanes and seals](closing-as-changes-arrive.md). This entry is about the attempt before that.

## The problem

Each close added up every row, to show that the last state plus the period's changes is the new state. That took 9.8 s at three million rows of 210 bytes, even for an empty period.
The scan finds two things: a change that the sink applied wrongly, and a row that somebody else has altered. A cheaper close must still find both.

## Options

| Option | Result |
|---|---|
| Keep running sums, and scan now and then | Rejected. Periods would close over an altered row in between |
| Compare PostgreSQL's counters of written rows | Rejected. They are late, and a crash resets them |
| Have a trigger keep the sums | Rejected. It hashes every row that the sink writes, and whoever disables the guard disables it too |
| A trigger for each statement | Rejected. A write that names a partition does not fire it |
| **Read the changed keys, and scan only if somebody else can have written** | Chosen |

The guard already refuses other writers. A second trigger notes each transaction that gets past it, as a restore or a replica's session does. A hash of the tables' files, columns and triggers, with the `xmin` of
their rows in the catalog, shows a trigger that was disabled and enabled again. Either trace makes the next close scan. So does a load, which has just written every row anyway.
A close also scans if its changes number over a quarter of the rows. That share is an estimate.

The first version missed three writes that the scan had found:

- A row was put in past the guard, with a timestamp in the next period. The close scanned as of its own end, found nothing, and deleted the note. Closes now scan for as long as a later version has no change of its own.
- A table inherited from the sink's. It has no triggers, and the seal changed only when it was made. Such a table now makes every close scan.
- The guard compares rows as text, so a session with a low `extra_float_digits` could alter a `double`. The guard now sets that itself.

One thing is no longer found at each close: a row that changes below PostgreSQL, on the disk. So a daily scrub adds up the state at the last close, on a connection of its own. That state never changes, so the scrub needs no
transaction with the closes. It gives no verdict, and only makes the next close scan, so a resend or an edit that races with it can cost a scan but never stop the sink.

## Figures

`BenchmarkClose` in `integration/sinks` closes periods of 1,000 changes in a table of narrow rows, and forces a scan in the fourth of six. It leaves out the stores' audit.
PostgreSQL had its files in memory, and shared three cores of a busy VM with other tests. Each size was loaded once.

| Rows | With a scan | Without, five closes |
|---|---|---|
| 3 million | 2.9 s | 0.06 to 0.11 s |
| 30 million | 26 s | 0.08 to 0.11 s |

The second trigger's condition costs about 0.8 µs for each row that the sink writes, when timed alone in a query.

## Audits

The stores used to audit an hour at its end. They now audit each minute, and as far as `--until` at an exit. That leaves a close at most a minute to audit. It also cures a stop: a restored cluster cannot audit
what came before its backup, so a period that the backup cut in two never closed. That can now happen only if the sink had not audited past the backup, and an older `--backup` then helps.

**Test.** `TestACloseReadsOnlyWhatChangedAndNoticesEveryOtherWrite`.

## Why it was taken out

The close took each changed key's opening version from the history's previous values, which the other side of the balance subtracts too. So they cancelled, and [wrong bills closed](bugs/a-close-did-not-check-previous-values.md).
The wrong guess was that a row which nobody has written is still what the last close summed. The test damaged rows only after their change, and never before it.

| Option | Result |
|---|---|
| Scan only tables that have a trigger of the user's | Rejected. It misses a row that the disk has damaged |
| Store a hash with each row, and copy it with the previous value | Rejected. A row that is lost takes its hash with it, and an old page has a valid one. It also adds a column to users' tables |
| Keep a sum for each interval of keys, and read the intervals that changed | Not built. It would be sound for bills, but not for closed states, which rest on every row |
| **Scan at every close** | Chosen. The cost is the column "With a scan" above. The second trigger, the seal and the daily pass are gone |

None of the first three was measured. The test is now `TestACloseNoticesEveryOtherWrite`.
