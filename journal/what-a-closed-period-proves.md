# What a closed period proves later

A session that said `SET rangefeed.writing = on` added 10,000.00 to a closed bill. The period's digest still matched, since that covers `value` and not `amount`, and later periods closed.

| Option | Verdict |
|---|---|
| Put the typed columns into `digest` | The stores know nothing of columns, so it could no longer be compared with `rangefeed audit`, and old periods would have another kind |
| Store a new digest for each column | Periods of earlier releases have none, and would need one from rows that nobody can vouch for by now. A close would hash each key once for every column |
| **Hold every answer to the sum that its close already stores** | Chosen |

Each close already stored a sum of one hash for each change, over all its columns. It was compared only after a restore. Now every bill is compared with it, and every state with those of the later periods, whose changes it reads.
So the periods that are closed already are covered, and the sum is one over rows, which a close by partitions can add up.

That left three holes:

- **An edit before the close** that alters a change and its row alike balances. A close now works out the typed columns of the period's changes from their values.
- **An edit of the tables file** takes the sums anew, and so vouched for whatever was there. It now checks the old sums first. It also locks the tables, or a close under way could store its sum for the old columns only.
- **Whoever can edit the rows can edit the sum.** `NAME_verify` returns a digest for each column, worked out when it is called, for keeping elsewhere. Those outlast edits of the file, and cost a close nothing.

A state is not compared with its own sum by default, since a look-up of one key would then read the whole table. The next close finds an altered row, and so does `NAME_verify`.

## Cost

A close reads the period's changes once more. A bill hashes its changes, where it counted them, and a state does so with the changes of all later periods.

These are three periods of 50,000 changes each, in a table of 300,000 rows with three typed columns, on a crowded machine:

| | Time |
|---|---|
| Writing the changes | 1.1 to 1.2 s |
| The close | 1.5 to 1.8 s |
| Of that, working out the typed columns | 0.53 to 0.58 s |
| The bill, with all its checks | 0.16 to 0.28 s |
| The same sum over the history, with no check | 0.01 to 0.03 s |

So a close costs 11 µs more for each change, and nothing more for each row. It looks each change up again by its address. Comparing the cells while it reads the values for the audit would save most of that, and was not tried.
