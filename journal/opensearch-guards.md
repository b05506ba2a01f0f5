# Guards for OpenSearch's fields without a type

`allow_unmapped_fields: false` fails a query that names [a field without a type](opensearch-declared-types.md). But OpenSearch expands a pattern, and `exists` of an object, over the fields of the mapping, and takes an empty list for no match.
So the mapping must have something there that fails. A guard is two fields that no document fills, inside a disabled object, which takes any shape.

| For | Choice | What we tried first |
|---|---|---|
| Patterns | An alias of a keyword without an index or doc values | Unindexed text passed `phrase_prefix` with no match. By the source, a pattern skips `binary`. An alias of `@words` would answer, but would compare ranges by spelling. With a keyword for each name, a search of `*` would pass OpenSearch's limit of 1,024 fields, whereas aliases count once |
| `exists` | An alias of `_index_phrase` of an empty text field, whose `existsQuery` throws | A stored, unindexed copy of `deleted` made Lucene fail, but showed in every hit under `stored_fields: *`. By the source, an alias of `_source` would break `fields: *` |
| Which fields | Each path that a document has had, before that is written | One guard for all of `value` would miss `value.to.*`, and would fail `value.*` although a template had declared every field |
| The name | A guard repeats the whole path, as in `value.to.city.@untyped_value.to.city`, so it matches every pattern that the path does | A fixed name missed `*.city`, and the last name alone missed `*.to.city`. A plain field in the object's place could not become an object later |

A right answer to `exists` would need a flag for each path in every document, and partitions that agree on which paths have one. An error needs neither, and works for documents that are already there.

**Cost.** The sink reads each value once more, and a batch with a new name waits for an update of the mapping. Neither was timed. `*_name` fails even if columns have all those fields, since it covers `value` too. The error of `exists` does not name the field.

## What no mapping can do

OpenSearch compares a pattern with each name of the mapping, and if none matches it runs nothing that an index can configure. So each path needs a field of its own. A mapping is bounded, and the names in values are not.
The choice at the bound is between stopping the sink and leaving a narrow pattern silent. Objects that are keyed by ids are ordinary data, and patterns over their ids are not ordinary searches, so at first the sink went on. [It now refuses such a row until the user has accepted that](opensearch-refusals-for-values.md).
Once the user has, from a third of the limit on fields, an object with a hundred members gets no more. From half, none does. Later names have only the guard of the nearest object.

A `lenient` query drops the error of each field. A guard that failed even there would fail a search of `*` too, which is lenient and has the right answer. The story `LenientQuerySkipsOnlyFieldsWithoutAType` shows the gap.

## Several indexes

A search fails only if all its shards do, unless partial results are off. That is a setting of the request or of the cluster, and never of an index. No processor of an index's search pipeline can set it either.
Mapping every column in every index would cover neither templates nor other sinks, and would answer that no row has a field which the values do have.
Refusing to start until the operator has set it would end searches without set-up. So the sink sets it, unless the operator has chosen. That costs other programs on the cluster their partial answers while a shard is down.
