# Debezium's JDBC sink wrote nothing

**Found by** running a real Connect worker with the settings that any Debezium source needs.

**Symptom.** Every insert broke a not-null constraint.

**Cause.** A key's schema always had both `key` and `key_base64`. The connector makes a primary key of all its fields, and one was always null.

**Fix.** A key's schema now has only the field that is set. Putting `primary.key.fields=key` in the guide would have cured this connector, and left the trap for every other.
But the schema is part of the key's bytes, which pick its partition and are what compaction compares. So only a partition of a sink that begins with this build gets the new keys, and older ones need that setting.
The progress names `one_key_field` in its `requires`, so that an earlier build refuses to go on rather than move the keys.

**Test.** `TestDebeziumKeysHaveOneFieldUnlessTheSinkBeganWithTwo` checks the keys' bytes. The project's tests run no Connect worker.
