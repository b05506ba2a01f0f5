# OpenSearch: templates, aliases, and values that a field cannot hold

A team that set up search in the usual way got two wrong answers, and four more were already listed as known issues. All findings below are from OpenSearch 2.19.6. Nothing here was timed.

## The template was overridden

The request that created an index mapped every column, and a request's mapping wins over a template's. A template that made `origin` a keyword was ignored, so a `term` search found nothing.

| Option | Verdict |
|---|---|
| Read the templates, and merge them in the sink | It needs a right on the whole cluster, and a copy of OpenSearch's rules for three kinds of template |
| Refuse any template that maps a column | It needs the same, and leaves no way to choose an analyzer |
| Create the index almost bare, read its mapping, and add what is missing | Chosen. OpenSearch does the merging |

`deleted` stays in the request, because an alias's filter is checked as the index is created. Dynamic templates never apply to a field that is mapped explicitly, so the sink applies the first matching one to a column itself.

The old request had a second job: OpenSearch refused it if a column had changed its type. A table of the types that suit each kind of column now does that, and needs no record of who mapped a field.

Obeying templates opened one gap. A `format` such as `yyyy-MM-dd HH:mm:ss` cannot read the sink's times, and with `ignore_malformed` on the field or the index, OpenSearch left the column out of every row without an error. The sink refuses that pair.
Refusing every format of the user's would be simpler, but some do read the sink's spelling, and without `ignore_malformed` OpenSearch refuses the row itself.

**Cost.** A template that sorts or filters by a column must now map it.

## An alias without the filter showed deleted rows

| Option | Verdict |
|---|---|
| Really delete, and keep the progress in another index | OpenSearch forgets a deleted version, so a replay would revive the row. The progress would no longer go along with a restored index |
| A default search pipeline that filters | It needs a module, and by OpenSearch's documents is not applied to a search of several indexes. We did not run it |
| Stop at an unfiltered alias | The alias goes on answering wrongly, and now goes stale too |
| The sink moves the aliases, with `--replace`, and adds the filter to any that lacks it | Chosen |

The sink looks every second and not only at commits, since a fill or a long `--interval` has none. The same look hides an alias during a first load, and puts [a gate](opensearch-new-columns.md) under one that is made amid a fill.
An alias that is made by hand without the filter is wrong for up to that second, or while the sink is stopped.

`--replace` names the old index, and not an alias. A flag that named the alias would have two sinks take it from each other, and would take an alias of several tables from the others.
"Caught up" means that the old index has no document above the new one's lowest checkpoint. That needs no clock, and no search goes back in time. On a busy table it is true only once the old sink has stopped.
A checkpoint also passes dead letters, so with `--dead-letter` the aliases at first moved to an index with 2 of 3 rows. They now stay while a letter's key has a row in the old index. Waiting for all letters would never end at a value that both indexes refuse.

## Times, texts and decimals

A row with a cell that its field would round or pass over is refused, unless the field's `meta` accepts that. The check reads the real mapping, so it covers a template's `float` or `ignore_above` too.

We first made `date_nanos` the default, since times with microseconds are far more common than times before 1970. A trial ended that:

| With `date_nanos` | Result |
|---|---|
| Sorting together with an index that has `date` | Wrong without an error: 2 January came before 1 January, as 1798848000000 and 1798847999999500000 |
| `lte` with `\|\|/d`, for a row at 23:59:59.9995 | Missed without an error |
| `lt 9999-12-31`, `gt 1900-01-01` | The search failed |

With `date` and only whole milliseconds, all of these are right. We also thought of indexing a time outside 1970 to 2262 as the nearest one inside, but `< 1970-01-01` would then miss it.

A second trial looked for a default that holds every value, and found none:

| Default | Result |
|---|---|
| `date`, with a `date_nanos` beside it as `NAME.nanos` | The column's own name is still wrong: `gt 23:59:59.999` missed a row at 23:59:59.9995 |
| `wildcard` with doc values, in place of a keyword | OpenSearch refused a text of 40,000 bytes, at the same limit of 32,766 |
| Store the row, and put a lasting gate over the column | Not run. One row would fail every search of its column, and every `GET` by id, while the sink looked healthy |

The first error named one column. An upgrade of an index with two times and a long text thus took three stops, each with its own `PUT`. One request now covers every such column of the refused row, or at an upgrade of the partition's rows in that index, which are read to their end for that.
With `--dead-letter` the advice could not be followed as given: the letter's reason was cut before it, and the log's copy has escaped quotes, to which OpenSearch answers 400. The reason now names the guide first, and a test sends the guide's request.

**Cost.** A table with microseconds, with texts of over 10,922 characters or with decimals of over 15 digits stops its sink until the user has chosen. An index from before this check is read once, and stops its sink in the same way.
Whole values have no keyword in a new index, since refusing every long value would stop sinks that have no columns at all.

## Indexes with guessed types

[We had kept the guessing](opensearch-declared-types.md#indexes-that-are-already-there) for them, with wrong ranges that no mapping could turn into errors. The sink now refuses such an index and names the steps of a reload, and the guessing is deleted.
The tests use indexes that the earlier builds really wrote, in `integration/testdata/opensearch`.

## What stays open

A `lenient` query skips fields without a type. It asks for that, so that is a limit. We first called most of the following limits too, but no query asks for them, so they became known issues. [We have since ended some with refusals, and found others to be limits after all](opensearch-refusals-for-values.md). The table has our reasons of the time.

| Known issue | Why the sink cannot end it |
|---|---|
| A narrow pattern in `fields` skips names that the mapping has no room for | [Only stopping at ordinary data could prevent it](opensearch-guards.md#what-no-mapping-can-do). We had thought that this held for every query, but the same pattern inside a query string fails |
| Amid a fill, some hits lack the new column | Documents are rewritten one by one, and an alias cannot hide a member of `_source`. A new index with `--replace` gains the column at one moment |
| `INDEX-storage`, by name or by a pattern, has tombstones, and by name no gate | An index has no filter of its own. We tried `index.hidden`, with hidden aliases to write through. `loads*` was then right, but `*`, `_all` and `GET /_search` left the table out without an error, even in searches by words, which are right today |
| An alias without the filter shows tombstones while the sink is stopped | Nothing of ours runs then |
| A time in a query, or in a field of `value`, is rounded | The sink sees no query, and checks only columns |
| An index of the last release keeps its mapping | A field cannot change. Refusing every such index would make all users reload for the few who have a template, or search a whole value's keyword |

**Tests.** `TestOpenSearchAsUsersSetItUp`, and the stories `AliasThatIsMadeAmidAFillHidesTheColumnToo` and `LenientQuerySkipsOnlyFieldsWithoutAType` of `TestOpenSearch`.

## Hiding the index after all

The table above rejects `index.hidden` because `*` then leaves the table out. We came back to it, since a pattern that finds deleted keys was the last way to get them without naming the sink's index. This is one row and one tombstone:

| A count of | Visible | Hidden, with hidden aliases to write through |
|---|---|---|
| `loads` | 1 | 1 |
| `loads*`, `*s` | 2 | 1 |
| `*`, `_all`, no name | 2 | No shard is searched |
| `loads-storage` | 2 | 2 |

The hidden index alone is not enough: `loads*` still counted 2 through the alias that the sink writes through. The alias of a load and the parked ones are hidden too, or a pattern would find a part of the rows. A parked alias's name says whether the user had hidden it.

Neither column is right for `*`, and no setting makes it so. But a visible index is wrong only once a key has been deleted, which is after the query has been tried and put to use. A hidden one never gives a row there, so the first try shows it, and that is what OpenSearch documents for `*`. Dashboards also adds a `*` to the name that it is given.
We thought of a visible, empty index that fails each search of `*`. It would fail the searches of everybody else in that cluster.

**Cost.** `_cat/indices`, `POST /_refresh` and `DELETE loads*` pass over the index unless they have `expand_wildcards=all`. Snapshots still include it, by `*` too. A template can set `index.hidden: false`, which the sink leaves alone.

**An alias without the filter is a limit.** OpenSearch makes an alias only of a named index, so its maker has asked for `loads-storage` under another name. Nothing of ours takes part in that request, no index has a filter of its own, and the one setting that would refuse the request, `index.blocks.metadata`, would also refuse the sink's own aliases and mappings. A running sink still adds the filter within a second.

**Tests.** The stories `NoSearchFindsADeletedKey` and `PatternFindsNoPartOfALoad` of `TestOpenSearch`.
