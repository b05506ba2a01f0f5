# One rule for a destination's limits

**The problem.** A sink's batches had fixed sizes, and its answer to any failure was to send the same again. So an ordinary limit stopped it for good.
Under a `statement_timeout` of 2 s and a trigger of 0.25 ms a row, PostgreSQL had 0 rows after 15 tries. Under a quota of 250 kB/s and a
transaction timeout of 15 s, Kafka took 18 MB and committed no row. Users of other feeds have reported both.

**The rule.** A destination marks an error as `TooLarge` or `TooSlow`, with the name of the setting. The core halves the size that failed.
One `sizeLimit` does so for requests, and another for commits, and both outlast a connection. A commit that is full ends at the feed's next checkpoint, so transactions stay whole.

Under a time limit, each success gives a rate, and the size moves toward a third of the limit, by at most a factor of two. Under a limit of size, a success tells nothing, so
the size doubles again only after 20 times what the failure cost, and at least 30 s.

**Options.** Only the chosen one was built. The figures here are arithmetic.

| Option | Why not |
|---|---|
| Flags for each size | The default would still fail, and the right value changes with the destination's load |
| Shrink only commits | One transaction of the store may exceed a request's limit, and each halving would cost a connection |
| Only halve, also for Kafka | A second of the feed is 30 MB or more. At 250 kB/s that takes three or four timeouts to fit, and the default timeout is 5 minutes. So a destination that knows its timeout starts at 256 KiB |
| Grow sixteenfold after a quick commit | It was the first draft. A quota lets a burst through, so the first commits are quick, and the next would overshoot |
| Make a dead letter of a record that is too slow | A lock that somebody holds would turn sound rows into dead letters |
| Turn `statement_timeout` off | It is the operator's guard against long writes. We lift it only for the jobs that cover whole tables |

**One attempt's rate misled under Kafka's quotas.** A broker answers a request that exceeds the quota at once, and keeps the next one waiting. At 250 kB/s and a timeout of 15 s, a commit of 1.6 MB took 0.8 s.
The next had 3.2 MB, paid for both, and timed out, and the pair repeated. That happened in two runs of five, which committed 2,816 rows in a minute where the others had about 6,300.
The size now follows the slower of the last attempt's rate and that of the last two, failed ones included. The first commit that meets the quota can still time out. It did in three runs of three, no later one did, and they committed 4,608 to 5,250 rows.

**A new column in PostgreSQL** was at first left under the timeout. With a trigger of 10 ms a row and a timeout of 2 s, the fill of 400 rows failed for ever, and locked readers out at each try.
Smaller statements would not shorten that one transaction, and its sums cannot be split. So it runs without the timeout, which becomes its `lock_timeout` if there is none, since readers queue behind its waits.

**Parquet on a slow link** needed no smaller files. The only limit was our own deadline of ten minutes for a transfer, so that is gone, and a transfer ends only if it stalls.

**What is left.** The size counts the bytes of keys and values, plus 64 for each record, and all tables share it. So one slow table shrinks the others' statements too.
A snapshot's batch, of about 128 KiB, is the smallest commit. What was learned is lost at a restart.
