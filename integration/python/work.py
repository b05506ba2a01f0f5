"""A worker that prints what it is given. See integration/groups_test.go."""

import asyncio
import sys
import time
from typing import Any

import rangefeed
import rangefeed.aio

nodes, kind = sys.argv[1:]
GROUP: dict[str, Any] = {"prefix": "load/", "if_new": "snapshot", "parts": 2, "before": True}


def note(worker: rangefeed.Worker | rangefeed.aio.Worker, event: object) -> None:
    match event:
        case rangefeed.Row(key=key, value=value) | rangefeed.Change(key=key, value=bytes(value)):
            assert worker.slot_of(key) in worker.assignment.slots
            sys.stdout.write(f"got {time.time_ns() // 1000} {worker.assignment.epoch} {worker.slot_of(key)} {key.decode()} {value.decode()}\n")
            sys.stdout.flush()
        case rangefeed.Checkpoint():
            worker.ack()


async def main() -> None:
    async with rangefeed.aio.Client(nodes).join("eta", **GROUP) as worker:
        async for event in worker:
            note(worker, event)


if kind == "asyncio":
    asyncio.run(main())
else:
    with rangefeed.Client(nodes).join("eta", **GROUP) as blocking:
        for given in blocking:
            note(blocking, given)
