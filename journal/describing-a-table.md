# How a table is described

`--value-type` and `--text` said what the file's `value:` says, in other words and with other defaults: OpenSearch alone wanted JSON. `--table` named
both a table and the sink's ledger, which `--name` named when there was a file. And a prefix could not keep `invoice/17/line/1` apart from `invoice/17`.

| Question | Chosen | Rejected |
|---|---|---|
| Without a file | One table that takes any key and value, in every sink | Keeping the flags as short forms: each setting would need one |
| The ledger's name | Always the sink's, which defaults to the table's | The table's: a sink may have many |
| Which keys | A pattern of whole parts, with named placeholders | Regular expressions: the feed needs a prefix, and we could not tell whether two overlap |
| Two patterns that overlap | Refused | The first one wins: reordering the file, or adding a table, would move keys that are already loaded |
| A key that matches none | A misfit | Skipping it: a misspelt pattern would lose rows silently, and no period would equal its audit |
| An epoch number's unit | Part of the type, as in `timestamp(ms)` | Guessing from its size: a wrong guess still gives a time |
| Proposing for 0.30000000000000004 among prices | A wide decimal, with a comment | `double`, which rounds sums; two places, which the sampled row would not fit |

The cost is that keys which nobody wants, under a table's prefix, need a table too. `prefix:` remains for keys that have no regular parts.
