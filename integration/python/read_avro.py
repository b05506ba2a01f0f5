"""Prints a topic's Avro envelopes as JSON lines, as Confluent's client decodes them. Takes BROKER REGISTRY TOPIC."""

import json
import sys

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, TopicPartition
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroDeserializer
from confluent_kafka.serialization import MessageField, SerializationContext


def main(broker: str, registry: str, topic: str) -> None:
    decode = AvroDeserializer(SchemaRegistryClient({"url": registry}))
    consumer = Consumer({"bootstrap.servers": broker, "group.id": "tests", "enable.auto.commit": False, "enable.partition.eof": True})
    consumer.assign([TopicPartition(topic, 0, OFFSET_BEGINNING)])
    while not (message := consumer.poll()).error():
        envelope = decode(message.value(), SerializationContext(topic, MessageField.VALUE))
        print(json.dumps({"key": message.key(), **envelope}, default=str, ensure_ascii=False))
    if message.error().code() != KafkaError._PARTITION_EOF:
        raise KafkaException(message.error())


main(*sys.argv[1:])
