# Dropping a table of the search path lost the progress

**Found by** a tester of the fixes.

**Symptom.** The only table of a PostgreSQL sink had no schema in its name. It was dropped, and described anew in another schema. The sink took itself for a new one, and was refused its own name. The same came of dropping the only table a second time, when the progress lay beside the first.

**Cause.** [The search for the progress](dropping-the-first-table-lost-the-progress.md) knew a dropped table's schema only from its name, and looked nowhere else.

**Fix.** For a name without a schema, it takes a progress that has that table and is on the search path. For one with another schema, it takes a progress that has that table if the table's comment names this sink.

**Cost.** One query, at such a start.

**Tests.** `TestOnlyTableCanBeDescribedAnewInAnotherSchema`.
