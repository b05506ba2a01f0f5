# Three gaps in OpenSearch's guards

**Found by** a tester of [that change](../opensearch-guards.md).

| Symptom | Cause | Fix | Story of `TestOpenSearch` |
|---|---|---|---|
| With `include_in_parent` or `include_in_root` in a template, the sink retried a 500 for ever | An update of a nested object must repeat those | It does | `NestedObjectsHaveGuards` |
| `value.*.address.city` found nothing, with no error | A guard repeated only the last name | A further field repeats a path of up to eight names, unless a dynamic template has made the guard | `PatternOfTwoNamesMeetsAGuard` |
| The first documents under a dynamic template had hidden words in `@words`, or lacked others | The sink guessed which template would match | Once OpenSearch has mapped the fields, the sink writes again each document whose words differ | `NewlyUnindexedFieldHasNoWords` |

**Cost.** A nested name takes more fields, so fewer get a guard. Those first documents have the guessed words for a moment, before any checkpoint covers them.
