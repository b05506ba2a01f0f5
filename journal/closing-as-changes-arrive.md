# Closing a period as its changes arrive

## The problem

A close took about 24 µs for each change of its period and 4 µs for each row of the table, on one connection, and began only when the period had ended.
A period of 325,000 changes took 10 s. An hour of 1.8 billion changes would have taken twelve hours, and closes fell behind for good above 40,000 changes a second.
A sink without a history hashed its whole table at each start, in every partition.

[An earlier cheap close](closing-a-period.md#why-it-was-taken-out) had to be taken out, because it closed wrong bills. So the rule this time was to give the same verdicts as a close that reads everything.

## What cannot be had

A bill takes back each change's previous value, and the sink copies that from the table of rows. The books prove those values only as a whole: every version that was written is either taken back once or still a row.
That needs every row, read after the last change. A pass over the rows during the period is not enough, since a row may be damaged after the pass and amended before the close.
So a close that does not read every row needs a second record of each key.

| Option for the previous values | Verdict |
|---|---|
| Keep the scan, and run it in parallel | It still grows with the table: minutes for a billion rows |
| Close at once, and let the bill wait for the next pass | It only moves the wait. A period would also be closed with the sum of a wrong bill |
| A hash in each row | A lost row takes its hash along, and an old page has a valid one |
| Have the stores sum the previous values | `jsonb` does not keep the store's bytes, and masks and discards make the values differ |
| Find the previous change in the history | It needs an index on the history's keys, and a snapshot's rows have no change |
| A seal for each key, written with the row | Sound, but every edit, resend, replay and restore would have to keep the seals right, and the writer is the bottleneck |
| **A seal for each key, kept by whoever reads the changes back** | Chosen |

Only the last was built.

## The design

- **One reading of each change** gives the audit's digest, the bill's sum, the moves of the books and the check of the typed columns. It converts each JSON value once, where the close had done so six times. The typed columns are compared as text in Go, and PostgreSQL is asked only about those that it spells otherwise.
- **Lanes** do that reading as the changes arrive. PostgreSQL cannot compute a key's partition, so lanes divide the keys by its own hash, and any process may advance any lane. A close finishes the lanes of partitions that are not running.
- **Seals** stand in for the scan. A lane compares each previous value with its key's seal, and keeps the sum of its seals. If the lanes' sums add up to what the books expect, the books balance.
- **Lanes and seals can only say yes.** If they disagree, or rest on other columns or files, the close reads every row as it always did, and that gives the verdict and the message. So nothing else in the sink knows of them, and the migration is the same as their loss: they are made in the background.
- **A pass** compares the rows with their seals after each close, in short transactions, so it holds back no vacuum and survives a restart. Until it has ended, `_as_of` sums that period's state itself. That keeps the promise that no state is answered from rows that were altered before its close.
- **The stores' audit** is made in pieces of a minute. The last pieces of a busy period grow shorter, so that about two seconds are left at its end.
- **The history has a B-tree on `ts`** in new tables. A BRIN index is summarized only by autovacuum, and every step of every lane would have read all pages since.

Small ledgers keep the whole close, through the same code. They need no new table and no right to create one.

## Figures

Each is one run of `integration/ledger_bench_test.go` on a quiet AMD EPYC of 32 virtual cores, which also carried three stores, the writers and PostgreSQL 15 on one disk. There were eight workers, seven typed columns, skewed keys and values of about 250 bytes.
The earlier build was not run beside them. Its figures above are from another machine, with larger values.

| | Result | Target |
|---|---|---|
| From the end of a period of 2 million changes to its close, at 97,000 changes a second, with a million rows | 8.0 s, of which 4.0 s were the sink's own lag | 10 s, at 10 million too |
| The same for 10 million changes, at 79,000 a second, with 1.7 million rows | 2.5 s, of which 0.8 s were lag | 10 s |
| From the start of eight partitions of a plain table with 20 million rows until they have caught up | 0.31 s | 5 s, at 100 million |
| A backlog of 2.5 million changes: applied, and with its periods closed | 110,000 and 94,000 a second | 200,000 |
| The same, once a small chunk is sent whenever the server is idle | 154,000 and 118,000 a second | 200,000, missed |

The start had its database in memory, beside another that was being filled. Three runs with 100 million rows were stopped after 105, 175 and 275 s, **so that size is not measured, and nor is the start of a ledger at any size.** The benchmark does not say when its table is full, so the last two may have been held up by the start itself.

In the first backlog, PostgreSQL spent about 55 µs on writing a change, 23 on reading it back, and 11 on its seal. A tenth of the sink's sessions were waiting to extend a table, which PostgreSQL 16 is said to do better.
A profile of the writing backend was flat, with JSON's lexer first at 9%. Writing is the limit, so 200,000 needs more workers, or a history that is cheaper to write. We tried neither.

## The verdicts

`TestLanesGiveTheVerdictsOfAWholeClose` does 39 kinds of damage to a ledger of each kind. The tests of altered and restored tables, and the storm, were also run once with every table counted as large.

| Damage | A whole close | Lanes and seals |
|---|---|---|
| A row is altered, lost, revived or set back, and then amended | The period stays open, and the sink stops | The same |
| A change is altered, lost or repeated before it is read back | The same | The same |
| A row that does not change in the period is altered, lost or invented | The same | The period closes with the right bill. Its state is an error, and the pass stops the sink |
| A change is altered after it is read back, in a table with up to a million changes in the period | The same | The same |
| Likewise, with more | The same | The period closes with the sum of the right bill. The bill is an error, and a second summing stops the sink |

Neither gives a wrong answer, both stop the sink, and both give the right answers once the damage is undone. Two rows differ in whether the period has closed by then.

At first a change that was altered after its lane had read it stopped nothing: only its bill failed, when somebody asked. Now the changes are summed twice, the second time with one hash each.
That is about a tenth of the work of reading them back, so the close can afford it up to a million changes, and the background does the rest in slices.

**No close that takes a bounded time can remove the difference.** Suppose that a close reads fewer than all rows and changes once its period has ended, and that it closes a sound ledger. Take a row that it did not read.
Let the disk alter that row just after the period's end, which fires no trigger, writes no log record and moves no counter. The close reads the same bytes as before, so it closes the period again, where a whole close would not.
So the same verdict for every damage needs every row to be read after the period's end, which is the cost that had to go. A whole close has the same gap from the moment of its snapshot on, and only draws the line later.
A trigger could show edits that are made through SQL, but [that was the cheap close which had to be taken out](closing-a-period.md#why-it-was-taken-out).

**A wrong guess.** The pass first judged a row by the state's sum without timestamps, which the answers use. It found an altered `ts`, and then let the sink go on. It now asks the close's own check.

**What is left.** Somebody who sets back a row and its seal alike, without `TRUNCATE`, is not noticed until a close reads every row, or by `sink verify`. That is like editing the stored sums.
