"""Prints a prefix's snapshot and changes up to the key PREFIX + "stop", through the rangefeed package."""

import json
import sys
from datetime import datetime, timedelta, timezone

import rangefeed

addresses, prefix, order = sys.argv[1:]
client = rangefeed.Client(addresses)
name = "python-" + order
rows: dict[bytes, bytes | None] = {}
count = digest = 0
stop = None
with client.read(prefix=prefix, snapshot=True, before=True, consumer=name, order="key" if order == "key" else "commit") as feed:
    for event in feed:
        match event:
            case rangefeed.Row(key, value):
                rows[key] = value
            case rangefeed.Change(ts, key, value, before):
                assert before == rows.get(key), event
                rows[key] = value
                if key == prefix.encode() + b"stop":
                    stop = ts
            case rangefeed.Checkpoint():
                count, digest = count + event.count, (digest + event.digest) % 2**64
                assert client.ack(name, event.ts).ts == event.ts
                if stop is not None and event.ts >= stop:
                    break

# The same again as transactions, and up to a time rather than a timestamp.
assert client.now() > feed.checkpoint == client.consumer(name).ts
assert client.audit(feed.start, feed.checkpoint, prefix=[prefix, prefix + "0"]) == rangefeed.Sum(count, digest)
until = datetime.now(timezone.utc) + timedelta(milliseconds=100)
again = list(client.read(prefix=prefix, from_ts=feed.start, until=until).transactions())
assert sum(len(t.changes) for t in again) == count and len({t.ts for t in again}) == len(again)
client.delete_consumer(name)
assert name not in [c.name for c in client.consumers()]

live = {key.hex(): value.hex() for key, value in rows.items() if value is not None}
print(json.dumps({"rows": live, "from": str(feed.start), "until": str(feed.checkpoint), "count": count, "digest": digest, "reconnects": feed.reconnects}))
