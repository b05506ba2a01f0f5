# A model of an operator, against every sink

Most bugs of the sinks needed three to five documented steps on one key, which tests with thousands of keys and kills by the clock almost never give.
[`TestModel`](../integration/model_test.go) tells short random stories instead, with real processes and real destinations.

**A story** has up to eight keys, two nested tables and one other, and one or two partitions. It takes only about half of the keys, values and steps, so that those meet often.
The steps write keys and values that fit, fit after a widening or never fit, delete, add, widen, reorder and drop columns and tables, resend, and discard. They also add a constraint, prune, back up, restore, and destroy a table, topic or index.
Between them one partition runs ahead, or is killed soon after it begins a load, a fill or its copying, or all run to one time.
One step kills a sink as soon as its metrics show that it has committed some rows, and then adds a column.

**The oracle** has only the writer's own commits, and reads as the guides say.

1. Every closed period, every checkpoint that vouches, and whatever DuckDB's macros answer, is the store's as of its time. Only a version that an order covered while it did not fit may be missing.
   Each row has its key's id, and at a checkpoint every column of the sink that wrote that.
2. Each of those is asked again after later steps, and is the same or an error.
3. After exit code 0 each key is right with all its columns, or is a dead letter for a reason.
4. Doing what each error says leads to exit code 0. An error whose advice the operator does not know fails the test. At the end all is cured, and no letter or withheld answer may be left.

`make test-integration` runs twenty fixed seeds. Nine are for *simple* stories, which lack the key that a widening cures and the kill at a commit, so that the first seeds still tell what they told. For more:

```
go test -tags integration ./integration -run TestModel -model-seeds 100 -model-rounds 12 -timeout 2h
go test -tags integration ./integration -run TestModel/PostgreSQL/ledger -model-seed 333441357 -model-binary OLD/rangefeed
```

A failure prints its story. The seed fixes the steps, but not where a kill lands, and nothing shrinks a story.

## What it has found

With the sinks of `f9a35a2`, about one random story in ten fails. Unaided, some 160 of them found these:

- A period closed without changes that had fitted no table, and that nobody had discarded.
- A version that the user's constraint refuses was billed.
- A key that did not fit was in no table and no letter, after exit code 0.
- An empty table of the first file could not be dropped.
- DuckDB's macros went on failing for keys of no table, once no letter was left.

They missed four more, for want of a key that a widening cures, of a kill at a commit, and of checks of a row's id and of a checkpoint's columns. A widening also came too early to cure anything, and the last discard hid wrong replays.
With those mended, 180 random stories of PostgreSQL and Kafka found all four:

| Bug | A seed |
|---|---|
| A replay over a pruned history revived a deleted key | `journal-501298056` |
| A replayed row whose key had been deleted had a null id in a closed period | `ledger-333441357` |
| Keys that had been letters never got a column that was added amid their load | `plain-304884582` |
| Kafka's first checkpoint vouched for rows without a column that was added amid the first snapshot | `plain-333949244`, if its kill comes in time |

Those stories found the first, second and fourth bugs of the list above again. Neither they nor 260 more found its third, the key in no table and no letter, so that one is left to `TestVerdicts/KeysOfADroppedTableAreOfferedAgain`.

In the present sinks it found that [an empty index which had been made again could not be dropped](bugs/an-empty-index-that-was-made-again-could-not-be-dropped.md). Over 200 other random stories passed, and so have 176 with the new steps.

It has no lapsed hold, no restore of the cluster or of a part of a destination, no value that is too large, and no edit of a key's columns but a widening. Its sinks all end at an `--until`, so none runs during an edit.
