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

## A new key in a column that has nulls

Those rules left one wrong bill: in a column that has nulls, or is declared `null`, a new key with the renamed field passed for one without it. We first took that for undecidable.
It is not, since a renamed field is still in the value, as one that no column reads.

| Option | Verdict |
|---|---|
| Refuse every null unless the column says `null` | Its owner writes `null`, and the rename then passes all the same |
| Refuse a null beside any unread field, unless the file lists that as `unused` | Sound, but every running ledger with an optional column would stop at the upgrade, and so would each that adds a column before its writers send the field |
| Learn the usual fields from the changes as they come | Writers that send both names for a while would teach the sink that the new one is harmless |
| **Refuse it, unless the file lists the field or the table's rows show that it is unrelated** | Taken |

The rows show that if some have the field beside a null and others beside a value. The sink itself can write no row of the first kind, so only a snapshot, the filling in of a column or an earlier release can be the witness.
A field that comes later always needs the user's word, and the refusal prints the line to add. Only a field that the column's type could hold counts, and for a numeric column any number, since a rename often changes the unit.

It costs a walk of each value that has a null, and once for each field and column a search of the table. The marks keep the answer. A draft's new field of the right type stops billing until the file lists it, which is the price of the rule.

The rule goes by the data that was there when the sink met the column. If writers had already sent both names and then dropped the old one by that time, the tables file was wrong from the start, and the sink cannot tell.

## Two sources

`from value.total or value.amount` takes the first that is not null. We thought of refusing a row whose two fields differ. But a writer that reads a row, sets `total` and leaves the old `amount` would then have no way forward.

A running column may gain a source, and is then filled in again as a new column is. Two things needed care:

- A ledger's closed periods must not change, so the sink compares their rows first, and refuses the edit if one would.
- Kafka sends the table again, as updates. Readers take each update's previous row off their sums, so that row must have the value from the old sources, and not the null that a new column has there. The load keeps the old definition for that.

Masks are fixed for a destination, so a file is refused unless all of a column's sources are withheld alike.

## One rule for every sink

All of the above guarded only a ledger's changes. A first load and every other kind of sink took a renamed field for a null, and a `where` left its row out before any column was read. A ledger then billed −1,450.00 for 260.20.

The ledger's rules asked its stored rows, which a first load or a topic lacks. So we took the two options that we had rejected above, which ask nothing but the value, and deleted the guesses.

| Option | Verdict |
|---|---|
| Refuse only a null beside an unread field | It would stop far fewer running sinks. But it misses a field that writers stop sending, and a rename behind `keep`, which takes the new field out |
| **Also refuse any null unless the column says `null`** | Taken. A sink with an optional column stops once, and the error has the lines to add |
| Apply that in `Row`, wherever a row is read | A ledger's checks, and a fill of Parquet's files, would then refuse rows that were stored long ago. So only what a sink is given is judged |
| Make dead letters of them in Parquet and Iceberg | Those store a misfit with its mark, and `null` changes no definition, so nothing would take the marks off. They stop instead |

### A filter

A field that a `where` reads must be there, unless it is `optional`, has a default, or is compared with `nil`. The hard part was the way forward.

| Option | Verdict |
|---|---|
| A dead letter | The key's next previous value would not say whether the destination has the row |
| A new `where`, by a reload | A ledger bills the changes from before the order by the old rules, which cannot judge them |
| The new `where` judges what the old one cannot | It would also judge the previous values that an earlier release has passed |
| **The `where` reads a column's other sources in place of a missing field** | Taken. The edit that the recipe already had now mends both. It changes the verdict only for rows that would otherwise stop the sink |

Rows that passed as `optional` may have the new field. So the edit is tried on each partition's rows at its checkpoint, and refused if a verdict would change.

### A further source

Only a ledger compared old and new values. The warehouse's sum for a past day went from 2,900.00 to 3,016.00. Demanding that a new source comes last would need no scan, but a writer that sets `total` and leaves a stale `amount` needs it first.
So the first partition tries it on every partition's rows, and Parquet on its files too, since they have the earlier versions. A source that comes last needs no trial.
