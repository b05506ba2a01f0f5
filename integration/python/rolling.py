"""Prints a prefix's rolling snapshot, read as by a program that restarts again and again from its feed's position."""

import json
import sys

import rangefeed

addresses, prefix, start = sys.argv[1:]
client = rangefeed.Client(addresses)
rows: dict[bytes, bytes | None] = {}
total, partial, life, whole = rangefeed.Sum(), 0, 1, False
feed = client.read(prefix=prefix, snapshot="rolling", before=True, from_ts=int(start))
while not whole:
    with feed:
        for age, event in enumerate(feed):
            match event:
                case rangefeed.Row(key, value):
                    assert key not in rows, event
                    rows[key] = value
                case rangefeed.Change(_, key, value, before):
                    assert before == rows.get(key), event
                    rows[key] = value
                case rangefeed.Checkpoint():
                    total, partial, whole = total + event, partial + event.partial, not event.partial
            if whole or age == life:
                break
    if not whole:
        life += life // 4 + 1
        feed = client.read(prefix=prefix, before=True, from_ts=feed.checkpoint, history=feed.history)

assert total == client.audit(int(start), feed.checkpoint, prefix=prefix)
live = {key.decode(): value.decode() for key, value in rows.items() if value is not None}
print(json.dumps({"rows": live, "until": str(feed.checkpoint), "partial": partial}))
