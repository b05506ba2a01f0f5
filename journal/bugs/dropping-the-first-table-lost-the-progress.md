# Dropping the first table lost the progress

**Found by** a tester of the clients and connectors.

**Symptom.** The first table of a PostgreSQL sink was alone in its schema, and was dropped. The sink then took itself for a new one, and refused its own rows.

**Cause.** Its own tables lie in that schema, and it looked for them only beside the tables of the present file.

**Fix.** If they are not there, it looks in the other schemas. It takes a progress that has the table which is being dropped in that schema, or that has dropped a table and has one of the file's, whose comment names this sink.

**Cost.** One more query at a new sink's first start.

**Tests.** `TestFirstTableCanBeDroppedFromASchemaOfItsOwn`.
