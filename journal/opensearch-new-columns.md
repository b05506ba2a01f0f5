# Keeping searches from a column that is being filled in

OpenSearch indexes a field only if it is mapped when the document is written. So a new column is mapped first, and can then be searched while most documents lack it.

| Option | Verdict |
|---|---|
| Fill a hidden field, and add the column's name as a field alias at the end | No document may have a member with an alias's name. So `_source` would lack the column, and programs that read hits would break |
| Map it as unsearchable, and change that at the end | `index` and `doc_values` cannot be changed |
| Take the readers' alias away meanwhile | Every search would fail for as long as the table takes to rewrite |
| Put an empty index, a *gate*, under the same aliases, in which the column has only [guards](opensearch-guards.md) | Chosen. The sink has turned partial results off, so a search that fails there fails altogether. Any other gets no hits from it |

The gate copies the index's mapping and the settings that searches depend on. Its dates have only doc values, since by OpenSearch's source an empty shard rewrites a range of indexed dates to no match, and then skips the rest of the query.

A partition stores that it is rewriting the table, makes a gate, and only then maps the column. After a commit, any partition deletes the gates whose columns all partitions have, or all lack, unless one is rewriting the table. [A column that is being dropped](bugs/a-dropped-column-gave-part-of-its-sum.md) has a gate too.
No gate's name is used twice, so a late delete cannot remove one that a later start counts on. A table that is still loading gets no gate, and its alias waits for the columns instead.

A tester found three ways past it. `*.keyword` met no guard, and now does. An alias that is made amid the fill lacks the gate, and a point in time keeps its old documents under the new mapping. We thought that the sink could prevent neither, but [it now gives such an alias the gate](opensearch-templates-and-aliases.md).
There is a fourth too: hits that are only asked for the column, with `_source`, `fields` or `docvalue_fields`, lack it in some rows. Those options apply as hits are fetched, and the gate has none. Only failing every search could prevent that.

**Cost.** While there is a gate, a `GET` by id through the alias fails, as does a search of a field that a dynamic template has mapped since. The sink needs the right to create and delete it.
If the table's index is deleted meanwhile, the gate answers with no rows until the sink makes a new one.

## Readings that outlast a fill

These were tried on 20 rows and two partitions, of which the first had filled in 15.

| Reading | Opened | Amid the fill | After it |
|---|---|---|---|
| A point in time | Before the fill | The column has no rows | The same |
| A point in time | Amid it | A search of the column fails, and others are right | Every search fails |
| A point in time of `INDEX-storage` | Amid it | The column has 15 rows | The same |
| A scroll of an old column | Before it | | All rows |
| A scroll of an old column | Amid it | Its first page is right | All rows, and one failed shard on each page |
| A scroll of the new column | Amid it | It is refused | |

The failures come from deleting the gate, and the story `ReadingThatBeginsAmidAFillOutlastsIt` of `TestOpenSearch` shows them. They stay open, since they give no wrong answer and each cure costs more:

| Option | Why not |
|---|---|
| Keep a gate, outside the aliases, until its last reading is closed | The sink would need the right to read statistics, and one with `--until` would leave the gate behind. A start would also have to tell such a gate from a live one |
| Delete the points in time from before a fill | They are other programs' readings, and most never name the column |

## In place only on request

The gate cannot keep a column out of hits, and a hit that lacks it looks like a null. So by default the sink now refuses to add, drop or re-source a column of an index that has its alias, and names `--replace`, which changes all hits at once. These were reasoned about, and not run:

| Option | Why not |
|---|---|
| Fail every search during the fill | A user who only restarts a sink would take search down, for hours if the table is large or the fill stops at a misfit |
| Suspend refreshes, so that searches see the old documents until the end | Anybody's `_refresh`, a restart or a moved shard would show half of the fill |
| Send searches to a clone meanwhile | A clone needs a block on writes, which stops the other partitions, and it stays stale until the last of them has been restarted |
| Delete fills in place, and the gates with them | The usual new column has no reader yet. A reload costs it a second index and a read of the whole store, for nothing |

So `--columns-in-place` keeps the old way for somebody who knows that no program reads the column from hits. Queries of it are still gated. A fill that any partition has begun goes on without the flag, since a refusal would only prolong it.

**Cost.** A sink that is restarted with a new column, as earlier releases allowed, stops until its user has chosen. A running copy with the old file goes on.

**Test.** The story `ColumnsChangeInPlaceOnlyOnRequest` of `TestOpenSearch`.
