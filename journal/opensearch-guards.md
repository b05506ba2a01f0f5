# Guards for OpenSearch's fields without a type

`allow_unmapped_fields: false` fails a query that names [a field without a type](opensearch-declared-types.md). But OpenSearch expands a pattern, and `exists` of an object, over the fields of the mapping, and takes an empty list for no match.
So the mapping must have something there that fails. A guard is two fields that no document fills, inside a disabled object, which takes any shape.

| For | Choice | What we tried first |
|---|---|---|
| Patterns | A keyword without an index or doc values | Unindexed text passed `phrase_prefix` with no match. By the source, a pattern skips `binary`. An alias of `@words` would answer, but would compare ranges by spelling |
| `exists` | An alias of `_index_phrase` of an empty text field, whose `existsQuery` throws | A stored, unindexed copy of `deleted` made Lucene fail, but showed in every hit under `stored_fields: *`. By the source, an alias of `_source` would break `fields: *` |
| Which fields | Each path that a document has had, before that is written | One guard for all of `value` would miss `value.to.*`, and would fail `value.*` although a template had declared every field |
| The name | A guard repeats it, as in `value.city.@untyped.city` | A fixed name would not match `*.city`. `value.city.city` could be a real path, of which `exists` would find nothing. A plain field in the object's place could not become an object later |

A right answer to `exists` would need a flag for each path in every document, and partitions that agree on which paths have one. An error needs neither, and works for documents that are already there.

**Limit.** A mapping is bounded, and the names in values are not. So guards stop at a third of the limit on fields, and later names have only the guard of the nearest object. A narrow pattern can miss those, and no mapping can prevent it.
`TestOpenSearchRefusesAPatternOfAFieldAmongVeryMany` shows that.

**Cost.** The sink reads each value once more, and a batch with a new name waits for an update of the mapping. Neither was timed. `*_name` fails even if columns have all those fields, since it covers `value` too. The error of `exists` does not name the field.

## Several indexes

A search fails only if all its shards do, unless partial results are off. That is a setting of the request or of the cluster, and never of an index.
Mapping every column in every index would cover neither templates nor other sinks, and would answer that no row has a field which the values do have.
Refusing to start until the operator has set it would end searches without set-up. So the sink sets it, unless the operator has chosen. That costs other programs on the cluster their partial answers while a shard is down.
