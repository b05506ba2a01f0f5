"""Python's part in integration/behaviour_test.go, which describes the arguments and the output. The first says which client and loop to use."""

import asyncio
import signal
import sys
import threading
from typing import Any

import rangefeed
import rangefeed.aio

kind, nodes, play, name, until = sys.argv[1:]
loop = kind.rpartition("-")[2]
KEYS: dict[str, Any] = {"prefix": name + "/", "if_new": "now"}
LULL = 0.2


def say(word: str, rest: object = "") -> None:
    print(f"{word}\t{rest}", flush=True)


def note(item: object) -> None:
    for change in item.changes if isinstance(item, rangefeed.Transaction) else [item]:
        if isinstance(change, rangefeed.Change):
            say("got", change.key.decode())


class Alarm(Exception):
    pass


def ring(*_: object) -> None:
    raise Alarm


def blocking(client: rangefeed.Client) -> None:
    if play == "work":
        worker = client.join(name, **KEYS)
        say("open")
        for event in worker:
            note(event)
            worker.ack()
        return
    signal.signal(signal.SIGALRM, ring)
    with client.read(consumer=name, until=int(until), **KEYS) as feed:
        say("open")
        items = getattr(feed, loop)()
        while True:
            try:
                for item in items:
                    note(item)
                    feed.ack()
                    if play == "close":
                        threading.Timer(LULL, feed.close).start()
                    elif play == "interrupt":
                        signal.setitimer(signal.ITIMER_REAL, LULL)
                return
            except Alarm:
                say("cut")


async def awaiting(client: rangefeed.aio.Client) -> None:
    if play == "work":
        async with client.join(name, **KEYS) as worker:
            say("open")
            async for event in worker:
                note(event)
                worker.ack()
        return
    async with client.read(consumer=name, until=int(until), **KEYS) as feed:
        say("open")
        items, patience = getattr(feed, loop)(), None
        while True:
            try:
                note(await asyncio.wait_for(anext(items), patience))
            except asyncio.TimeoutError:
                say("cut")
                continue
            except StopAsyncIteration:
                return
            await feed.ack()
            if play == "close":
                asyncio.get_running_loop().call_later(LULL, feed.close)
            elif play == "interrupt":
                patience = LULL


try:
    if kind.startswith("asyncio"):
        asyncio.run(awaiting(rangefeed.aio.Client(nodes)))
    else:
        blocking(rangefeed.Client(nodes))
    say("end")
except RuntimeError as refusal:
    say("refused", refusal)
