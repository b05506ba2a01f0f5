# Receipts for closed periods

## The problem

A closed period could be compared with `rangefeed audit` only until the cluster collected its history, after four hours by default. From then on the only evidence was in billing's own database,
where whoever can edit the rows can edit the sums and the functions too.

## Where the receipts go

Control's record of the sinks is one write of etcd, and backups, their logs and standbys carry it already. A receipt has 60 bytes, so one hourly ledger would fill it in a year.

| Option | Verdict |
|---|---|
| A key of etcd for each receipt | It grows without a bound, and backups and standbys would need a new way to carry it |
| Keys of the store | They would be in every feed, and any writer could change them |
| The cluster signs receipts, and the database keeps them | A forger could have a new one signed, and only its date would tell |
| One hash chain, whose head the cluster keeps | A restored database that skips one period breaks the chain, and no earlier period could be proved again |
| **The last 128 to 255 whole, and a digest of each 128 before them** | Chosen. It takes 13 kB, and 3 kB more for each year of hours. A lost copy spoils only its own block |

None of the others was built. Control only appends, and only for the sink's latest owner. The sink copies the cluster's receipts over its own, so a restored database gets back those that it has lost.

## Receipts as a guard

At first a close did not wait for the cluster, and a second close dropped its receipt unread. Outside tests then changed closed bills in five ways: with a wrong column or secret after a restore,
and with an order or a discard that a rebuild, a forced promotion or an outdated backup location had lost. A guard for each would have missed the next. From cluster version 5 on there are two rules instead.

1. **The cluster has the receipt before the close commits, and the first receipt stands.** A close that differs stops.
2. **A period that ended before the cluster may have lost its record, and has no receipt, stops too.** That time is `Lineage.SinksUnknown`, which the cluster already kept for discards.

Both have the same way forward: an id for `--accept-loss`, which closes the periods with a mark, so that their queries fail until the reader accepts it too.

| Option | Verdict |
|---|---|
| Make each close wait for the backup log | A stopped log would stop all bills, and an outdated copy of a location would still pass |
| Mark the unchecked periods under the id of the disaster's own loss | It saves a step. But the operator would never hear that a later backup of the database gives exact bills |
| Spare a database that has not been restored, by its system identifier and timeline | A disk snapshot has the same ones, and is likely in just such a disaster |
| **Ask whenever the cluster cannot know** | Chosen. A sound ledger that was behind at the disaster is asked too |

The audit already needed the cluster, so the wait for it holds up no bill that would otherwise have closed. It is bounded by five seconds, since the close holds locks.

A period whose receipt has been folded cannot be compared alone. It closes with a mark, which goes when the last period of its block shows the digest to be the same.
A full record must not stop bills, so control drops the oldest receipts of the largest ledger, and notes that as a gap of rule 2.

## Whose receipts they are

They were kept by the sink's name, so a new database under a deleted name spoiled the old one's. A destination's origin could not serve, since each partition has its own and a split replaces it.
The id is partition 0's start and the time of its creation, which every split and every existing backup has. The first ledger to give an id takes over what was kept under its name since it was created.

## What a receipt covers

It must stay the same through everything that a ledger may rightly do, or rule 1 would stop sound ledgers. The first form did not: a cured letter, a table that a restored database loads earlier, and a new column each changed it.

- It has each table's changes, previous values and state. It has no typed column, no timestamp of a row, and no count over all tables.
- It covers a table from a time that the cluster keeps, which is never before a period that has its receipt.
- **No digest can tell a wrong column from a rightly edited one.** So the cluster keeps the definitions, and a start compares them before any edit. A check at the close would come too late, since the right file would by then be refused as an edit.
- `sink verify` works the typed columns out from the values, and checks the period's counts against its changes and discards.
- PostgreSQL's hash of `jsonb` ignores a number's sign. So the books have a sixth sum, over the values as text. The first close after an upgrade reads every row to get it, and a large ledger makes its seals anew.

Receipts of the first form are compared by their first digest. A sound ledger that is restored from before the upgrade, and from before one of its tables, may therefore need the id.

## What the checks cost a close

The machine was too crowded to time whole closes, so these are the CPU times that PostgreSQL 15 logged for the added SQL alone, with `log_executor_stats` and no parallel workers.

| Addition | Cost |
|---|---|
| The receipt before the commit | One read and one write of control's record, where the write came just after the close. A ledger that catches up pays that for each period, and no longer for each 128 |
| The sixth sum | 0.3 to 0.4 s for a million hashes. Each change has up to two, which a large ledger works out in the background. A close that reads every row has one for each |
| [Summing the seals](bugs/a-row-was-set-back-with-its-seal.md) | 0.29, 0.29 and 0.30 s for three million rows, so about a second for ten million, at each close of a large ledger |

**Limits.** The sums add up 64-bit hashes, as the stores' audit does. They show an edit, and would not stop somebody who searches for a collision.
A cluster that has lost its record has lost the columns too, so a column that is newer than the database's backup is then unchecked for the periods in that backup.
