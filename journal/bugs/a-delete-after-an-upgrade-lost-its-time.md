# A delete after an upgrade lost the time in its key

**Found by** a tester of the fixes.

**Symptom.** The earlier release had loaded `invoice/1798761600.250` into a `timestamp(s)` column. After the upgrade the key was deleted. A closed state then had null for that row's time, and the next close stopped the sink because the tables did not add up.

**Cause.** [That spelling had become a misfit](a-time-in-a-key-had-many-spellings.md), and a delete has null in place of each misfit. Earlier states take a deleted row's key columns from its delete. The previous row in Debezium's format had the same null.

**Fix.** A time in a key that is only spelt wrongly keeps its value. A put of such a key is still a misfit.

**Cost.** Parquet and OpenSearch keep what fits of a refused row, and that now includes such a time.

**Tests.** `TestMisspeltTimeInAKeyKeepsItsValue`.
