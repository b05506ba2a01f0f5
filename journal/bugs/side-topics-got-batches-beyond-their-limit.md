# A small broker stalled a Kafka sink's catch-up

**Found by** trying a public report about another feed, pingcap/tiflow#1059.

**Symptom.** With `message.max.bytes=100000` and `--debezium`, the sink never got through a backlog of small transactions.

**Cause.** It read `max.message.bytes` only for the tables' topics, and sent batches of 512 KiB to the others.

**Fix.** It reads the limit of every topic that it writes to. If one record of a side topic can never fit, it stops and names the topic and the setting.

**Test.** `TestKafkaSinkUnderTheBrokersSettings/SideTopicsGetBatchesThatTheyTake`.
