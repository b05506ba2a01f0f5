# OpenSearch answered with only some rows

**Found by** a tester of the sinks.

| Symptom | Cause | Fix | Story of `TestOpenSearch` |
|---|---|---|---|
| During a first load of 60,000 rows, a count gave 37,502 | The readers' alias came with the index | The index has another alias until every partition's progress says that it is loaded | `TableAnswersOnlyOnceEveryPartitionHasLoadedIt` |
| A sum by URL left out one of 321 characters | A column's keyword had OpenSearch's default limit of 256 | It has the most that Lucene always takes | `KeywordHasALongText` |
| A search of a new column missed rows until every partition had filled it in | A column is mapped before it is filled | [An empty index fails such searches](../opensearch-new-columns.md) until then | `ColumnAnswersOnlyOnceEveryPartitionHasFilledIt`, `ColumnThatIsGivenUpLeavesNoIndexBehind`, `ColumnThatIsAddedAmidALoadMissesNoRow` |

**Cost.** A table has no answers while any partition's first load is stopped or not begun. Each connection looks up each alias once more.

[A later change](../opensearch-templates-and-aliases.md) closed the following, by refusing such values and such indexes, and lists [what stays open](../opensearch-templates-and-aliases.md#what-stays-open). We had left them open for these reasons:

- No type of OpenSearch has both the years and the microseconds of a `timestamp`. `date_nanos` takes only 1970 to 2262, and programs write the years 1 and 9999 for "unset" and "never". Refusing either kind of time would stop the sink at ordinary data.
- Lucene takes no term of over 32,766 bytes. A shortened term would still be missed by a search for the whole text or its end, and a refusal would stop the sink at the long texts that searches by words are for.
- A new column of an index of an earlier release can still be searched before it is filled in. Such an index also allows queries of fields without a type, so one inside a `json` column finds nothing.
