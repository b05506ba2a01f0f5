# OpenSearch: refusals for values and for old indexes

[Five wrong answers were left](opensearch-templates-and-aliases.md#what-stays-open) once the sink checked its columns, and each had a test that showed it. A refusal with a way forward is better than a wrong answer, so three of them are refusals now. All findings are from OpenSearch 2.19.6. Nothing here was timed.

## An index that overrode its template

We had thought that the sink must refuse every index of the last release, or none. But it can ask what the templates would give today, and compare that with the index.

| Choice | Why |
|---|---|
| `_simulate_index`, and legacy templates merged by the sink | OpenSearch simulates only composable templates. An index made as a probe would not match a template for one exact name |
| Compare with the field's mapping under `include_defaults` | A legacy template may spell out a default, such as `"index": true`, which a mapping leaves out |
| Only the settings that the template has count | A template that says `text` is obeyed by a `text` with a further keyword |
| Only until the partition's rows have been checked | Afterwards a template may be meant for the next index, and must not stop this one's sink |

A long value in that release's `value_text.keyword` or `value.keyword` goes through the check of a column.

**Cost.** That first start needs the right to read templates, and reads every row, now also of a table without columns.

## Names that the mapping has no room for

[No mapping can fail a pattern that matches none of its names](opensearch-guards.md#what-no-mapping-can-do). So the sink refuses a row with a scalar that has neither a type nor a whole guard. That covers paths that are too deep or too long as well. Blank names are exempt, since no index can have such a field.

An object cannot have `meta`, and a `PUT` of the index's `_meta` would replace the sink's own entries. So the user accepts the gap in the `meta` of `@words`, and one request can cover that and any columns.

We first kept the old bounds, at which an object of ids got no more guards from a third of the limit on fields. That would have refused a table with 1,500 ids in one object, which take 10,500 fields. Until the user has accepted the gap, guards now take two thirds of the limit.

**Cost.** Values that are keyed by ids stop a default sink until one `PUT`, although few users would ever search them by a narrow pattern. Each value is walked once more.

## Times in `value`

The sink does not parse a field's format. It looks for a fourth digit of a second's fraction, or for a fraction of a count of milliseconds, in each scalar of a `date` field.
For a field that a dynamic template has yet to map, it applies that template itself. If OpenSearch decides otherwise, as with `dynamic_date_formats` of the user's, the row is refused just after it was written.

Other fields of `value` are not checked. A template that gives one `ignore_above` or `float` asks for that.

## Limits, and what stays open

| Behaviour | Verdict |
|---|---|
| A time in a query is rounded, and so is `lte now/d` on `date_nanos` | A limit. The test gets the same answers from an index that no sink has written |
| A search of `INDEX-storage` by name has tombstones, or a part of a fill | A limit. The query asks for the sink's own index |
| A point in time from before a fill finds no row by the new column | A limit. The query asks for the documents as they were |
| A pattern, a search of all indexes or an unfiltered alias finds tombstones | Open. Such a query does not ask for them, and another writer's index would have none |
| Amid a fill, only some hits have the column | Open. No alias or mapping can hide a member of `_source` for a while. Only failing every search, or giving up fills in place for `--replace`, would end it |

The last two were ended later, by [hiding the index](opensearch-templates-and-aliases.md#hiding-the-index-after-all) and by [a refusal](opensearch-new-columns.md#in-place-only-on-request).

**Tests.** The stories `IndexThatOverrodeItsTemplateIsRefused`, `RowsOfTheLastReleaseMeetEveryCheck` and `TimeThatAFieldOfValueWouldRoundIsRefused` of `TestOpenSearchAsUsersSetItUp`.
In `TestOpenSearch`, `NarrowPatternAmongVeryManyFieldsIsRefused`, `NameThatNoMappingCanHaveIsRefused`, `TimeInAQueryIsReadToTheMillisecond`, `NoSearchFindsADeletedKey` and `EveryRowOfAColumnIsCounted`.
