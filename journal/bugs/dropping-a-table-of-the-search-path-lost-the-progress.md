# Dropping a table of the search path lost the progress

**Found by** a tester of the fixes.

**Symptom.** The only table of a PostgreSQL sink had no schema in its name. It was dropped, and described anew in another schema. The sink took itself for a new one, and was refused its own name.

**Cause.** [The search for the progress](dropping-the-first-table-lost-the-progress.md) knew a dropped table's schema only from its name.

**Fix.** For a name without a schema, it takes a progress that has that table and is on the search path.

**Cost.** One query, at such a start.

**Tests.** `TestOnlyTableCanBeDescribedAnewInAnotherSchema`.
