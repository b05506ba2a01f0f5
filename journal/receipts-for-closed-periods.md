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

A close does not wait for the cluster, or an outage of control would hold up the bills. So there is a moment in which the only receipt is the database's, and `sink verify` prints when the cluster took it.

## What a receipt covers

It must stay the same through everything that a ledger may rightly do later. So its digest has the changes, the previous values and the state's values, and leaves out typed columns, the timestamps of rows that may be sent again, and tables that were empty.
A second digest has the typed columns, and counts while the columns are those of the close. After an edit of the file, `sink verify` works the typed columns out from the values instead.

**Limits.** The sums add up 64-bit hashes, as the stores' audit does. They show an edit, and would not stop somebody who searches for a collision.
The books' sum of the state's values is PostgreSQL's hash of `jsonb`, which ignores a number's sign. The second digest sees that, so a sign that is changed in an idle row and its value alike goes unnoticed only after an edit of the columns.
