# Previous values, past states, and what a closed period vouches for

The PostgreSQL history takes each change's previous value from the table of rows, and the state at a past time is that table
with the later changes undone. [The guide](../docs/sinks/postgres.md) says what is checked before a period closes.
