# Two Kafka sinks took one empty topic

A new sink checked that its topic was empty, and wrote later. Two that started together both passed.

Each now appends its name, under the topic's id, to `TOPIC.owner`, and reads that back. The first record wins. Creating a topic would be as atomic, but a sink whose
topics were made for it need not have that right. It costs one small topic for each table, and a sink that claims a topic and never writes keeps it until it is deleted.

Test: `TestOfTwoKafkaSinksThatFindATopicEmptyOnlyOneTakesIt`.
