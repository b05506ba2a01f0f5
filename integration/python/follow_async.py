"""Is follow.py with asyncio. It polls, so that its waits are cancelled all the time."""

import asyncio
import json
import sys

import rangefeed.aio


async def main(addresses: str, prefix: str, order: str) -> None:
    client = rangefeed.aio.Client(addresses)
    name = "asyncio-" + order
    prefixes = [prefix.encode() + b"\xff", prefix.encode() + b"0", prefix.encode() + b"old", prefix.encode() + b"stop"]
    rows: dict[bytes, bytes | None] = {}
    total, stop = rangefeed.Sum(), None
    async with client.read(prefix=prefixes, snapshot=True, before=True, consumer=name, order="key" if order == "key" else "commit") as feed:
        assert feed.new_consumer
        while stop is None or feed.checkpoint < stop:
            waiting = asyncio.ensure_future(anext(feed))
            await asyncio.wait([waiting], timeout=0.01)
            if waiting.cancel():
                await asyncio.wait([waiting])
                continue
            match event := waiting.result():
                case rangefeed.Row(key, value):
                    rows[key] = value
                case rangefeed.Change(ts, key, value, before):
                    assert before == rows.get(key), event
                    rows[key] = value
                    if key == prefix.encode() + b"stop":
                        stop = ts
                case rangefeed.Checkpoint():
                    total += event
                    await feed.ack()

    assert await client.now() > feed.checkpoint == (await client.consumer(name)).ts
    assert await client.audit(feed.start, feed.checkpoint, prefix=prefixes) == total
    again = [t async for t in client.read(prefix=prefixes, from_ts=feed.start, until=feed.checkpoint).transactions()]
    assert sum(len(t.changes) for t in again) == total.count and len({t.ts for t in again}) == len(again)
    await client.delete_consumer(name)
    assert name not in [c.name for c in await client.consumers()]

    live = {key.hex(): value.hex() for key, value in rows.items() if value is not None}
    print(json.dumps({"rows": live, "from": str(feed.start), "until": str(feed.checkpoint), "count": total.count, "digest": total.digest, "reconnects": feed.reconnects}))


asyncio.run(main(*sys.argv[1:]))
