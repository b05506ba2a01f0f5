# A field that vanishes from a bill

A writer renamed `amount` to `total`. With the file that `tables propose` had written, the column became null, every audit passed, and a closed period billed −1,000.00 in place of 700.00.
The audit covers values, and the values were right. A column's source could not be changed, so the only cure was a new column.

## What stops it

| Option | Verdict |
|---|---|
| `propose` writes `not null` for a field that every sampled row has | Taken. It protects every kind of sink, but no file written by hand |
| Every column is `not null` unless it says `null` | Each existing file with an optional field would stop its sink, in every destination, and so would each column that is added for a new field |
| Only `decimal` columns are | It misses cents in a `bigint`, and the `carrier` that a bill is grouped by |
| A ledger refuses a change from a value to null | Taken. Alone it misses a new key, whose invoice is just left out |
| A ledger refuses a column's first null | Taken. A column that has nulls already, from its snapshot or from being added later, is left alone. At first we refused a null in an empty table too, which stopped two existing tests whose fields had never been there |

`null` after the type turns both of the ledger's rules off. It is no part of the stored definition, so it needs no migration and can be taken back.
The rules cost nothing until a change has a null in such a column. Then they cost a look-up of its key, and one scan for a null on each connection.

**What is left.** In a column that has nulls, a new key with the renamed field passes for one without it. Only `tables check` can see that, by a field that no column reads and that only the rows with nulls have.
A sink could use the same sign, but it is a guess, and would stop billing at any new field of a draft.
Refusing every null in such a column would only make its owner write `null`, after which the rename passes all the same. So this is a known issue, with a marked test.

## Two sources

`from value.total or value.amount` takes the first that is not null. We thought of refusing a row whose two fields differ. But a writer that reads a row, sets `total` and leaves the old `amount` would then have no way forward.

A running column may gain a source, and is then filled in again as a new column is. Two things needed care:

- A ledger's closed periods must not change, so the sink compares their rows first, and refuses the edit if one would.
- Kafka sends the table again, as updates. Readers take each update's previous row off their sums, so that row must have the value from the old sources, and not the null that a new column has there. The load keeps the old definition for that.

Masks are fixed for a destination, so a file is refused unless all of a column's sources are withheld alike.
