"""The client, and the feed that it reads."""

import base64
import http.client
import json
from collections.abc import Generator, Iterator, Sequence
from datetime import datetime, timezone
from pathlib import Path
from typing import Literal
from urllib.parse import quote, urlencode

from .errors import BrokenFeed, refusal
from .events import Change, Checkpoint, Consumer, Event, Heartbeat, Transaction, decode, decode_consumer
from .lineage import Lineage
from .nodes import TRANSIENT, Nodes, Tries

Timestamp = int | datetime
"""A datetime means the last timestamp before that instant."""

_HEARTBEATS_BEFORE_LEAVING = 2


class Client:
    """Talks to a cluster's capture nodes, given as host:port in order of preference.

    A node that sends nothing for `silence` seconds is left. After `give_up_after`
    seconds without any node, a call raises Unavailable; by default it keeps trying.
    `certs` is a directory made by `rangefeed cert`. A feed in key order remembers at
    most `max_early_changes` above its checkpoint, and then waits as in commit order.
    """

    def __init__(
        self,
        addresses: str | Sequence[str] = "127.0.0.1:7500",
        *,
        certs: str | Path | None = None,
        silence: float = 2.0,
        give_up_after: float | None = None,
        max_early_changes: int = 2_000_000,
    ) -> None:
        listed = addresses.split(",") if isinstance(addresses, str) else addresses
        self._nodes = Nodes(listed, certs, silence, give_up_after)
        self._max_early_changes = max_early_changes

    def read(
        self,
        *,
        from_ts: Timestamp | None = None,
        until: Timestamp | None = None,
        prefix: bytes | str | None = None,
        start: bytes | str | None = None,
        end: bytes | str | None = None,
        partition: tuple[int, int] | None = None,
        order: Literal["commit", "key"] = "commit",
        before: bool = False,
        snapshot: bool = False,
        snapshot_after: bytes | str | None = None,
        consumer: str | None = None,
    ) -> "Feed":
        """Starts a feed of the changes above `from_ts`, and returns once a node has accepted it.

        `from_ts` defaults to the consumer's acknowledged checkpoint, or else to now.
        """
        query = {"order": order, "before": str(before).lower(), "snapshot": str(snapshot).lower()}
        query |= {name: _timestamp(ts) for name, ts in (("from", from_ts), ("until", until)) if ts is not None}
        keys = {"prefix": prefix, "start": start, "end": end, "snapshot_after": snapshot_after}
        query |= {name + "_base64": _base64(key) for name, key in keys.items() if key is not None}
        if partition is not None:
            query["partition"] = "%d/%d" % partition
        if consumer is not None:
            query["consumer"] = consumer
        return Feed(self._nodes, query, self._max_early_changes)

    def now(self) -> int:
        """Returns a fresh timestamp, above every commit acknowledged before the call."""
        return int(self._nodes.call("GET", "/v1/now")["ts"])

    def ack(self, name: str, ts: Timestamp) -> Consumer:
        """Creates or advances a named consumer, so that the history above `ts` is kept."""
        return decode_consumer(self._nodes.call("POST", _consumer_path(name) + "/ack", {"ts": _timestamp(ts)}))

    def consumer(self, name: str) -> Consumer:
        """Raises Refused, with the code not_found, if there is none of that name."""
        return decode_consumer(self._nodes.call("GET", _consumer_path(name)))

    def consumers(self) -> list[Consumer]:
        return [decode_consumer(c) for c in self._nodes.call("GET", "/v1/consumers")["consumers"]]

    def delete_consumer(self, name: str) -> None:
        self._nodes.call("DELETE", _consumer_path(name))


class Feed:
    """An iterator of events, with each change once. Close it, or use it in a `with`."""

    def __init__(self, nodes: Nodes, query: dict[str, str], max_early_changes: int) -> None:
        self._query = query
        self._key_order = query["order"] == "key"
        self._max_early_changes = max_early_changes
        self._alone = len(nodes.addresses) == 1
        self._patience = _HEARTBEATS_BEFORE_LEAVING
        self._tries = Tries(nodes)
        self._response = self._connect()
        self.start = int(self._response.headers["Rangefeed-From"])
        """The feed has the changes above this."""
        self.checkpoint = self.start
        """The last checkpoint passed. Once a snapshot is complete, it is safe to resume from."""
        self.reconnects = 0
        after = base64.b64decode(query.get("snapshot_after_base64", ""))
        self._lineage = Lineage(self.start, self._key_order, query["snapshot"] == "true", after)
        self._events = self._follow()

    def __enter__(self) -> "Feed":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._events.close()
        self._response.close()

    def __iter__(self) -> Iterator[Event]:
        return self

    def __next__(self) -> Event:
        event = next(self._events)
        if isinstance(event, Checkpoint):
            self.checkpoint = event.ts
        return event

    def changes(self) -> Iterator[Change]:
        self._refuse_snapshot()
        return (event for event in self if isinstance(event, Change))

    def checkpoints(self) -> Iterator[Checkpoint]:
        return (event for event in self if isinstance(event, Checkpoint))

    def transactions(self) -> Iterator[Transaction]:
        """Yields whole transactions, each held in memory. The feed is closed when the loop ends."""
        self._refuse_snapshot()
        if self._key_order:
            raise ValueError("transactions arrive whole only in commit order")
        changes: list[Change] = []
        with self:
            for event in self._events:
                if changes and (isinstance(event, Checkpoint) or isinstance(event, Change) and event.ts != changes[0].ts):
                    yield Transaction(changes[0].ts, tuple(changes))
                    changes = []
                if isinstance(event, Change):
                    changes.append(event)
                elif isinstance(event, Checkpoint):
                    self.checkpoint = event.ts

    def _refuse_snapshot(self) -> None:
        if self._lineage.in_snapshot:
            raise ValueError("this would skip the snapshot's rows: first loop over the feed up to its first checkpoint")

    def _connect(self) -> http.client.HTTPResponse:
        return self._tries.open("GET", "/v1/feed?" + urlencode(self._query))

    def _follow(self) -> Generator[Event, None, None]:
        lineage = self._lineage
        while True:
            try:
                with self._response:
                    if (yield from self._drain()):
                        return
            except TRANSIENT as error:
                self._tries.failed(error)
                self.reconnects += 1
            self._query.pop("snapshot_after_base64", None)
            self._query |= {"from": str(lineage.resume), "order": self._order(), "snapshot": str(lineage.in_snapshot).lower()}
            if lineage.in_snapshot:
                self._query["snapshot_after_base64"] = _base64(lineage.after)
            lineage.reconnected()
            self._response = self._connect()

    def _order(self) -> str:
        """Commit order is also in order for each key, and needs nothing remembered."""
        limit = self._max_early_changes // (1 if self._query["order"] == "key" else 2)
        return "key" if self._key_order and len(self._lineage.early) <= limit else "commit"

    def _drain(self) -> Generator[Event, None, bool]:
        """Yields a connection's events. Returns whether the feed is complete, or must be asked for anew."""
        heartbeats = 0
        for text in _lines(self._response):
            try:
                line = json.loads(text)
                event = decode(line)
            except (ValueError, KeyError, TypeError) as error:
                raise BrokenFeed(f"cannot read the line {text[:200]!r}") from error
            self._tries.served()
            if line["type"] == "end":
                return True
            if line["type"] == "error":
                raise refusal(line)
            if event is not None and (fresh := self._lineage.accept(event)) is not None:
                yield fresh
            if isinstance(event, Checkpoint):
                heartbeats, self._patience = 0, _HEARTBEATS_BEFORE_LEAVING
                self._tries.advanced()
            elif isinstance(event, Heartbeat) and not self._alone and not self._lineage.in_snapshot:
                # The node may be cut off from the stores. If they all are stuck, look ever less often.
                if (heartbeats := heartbeats + 1) >= self._patience:
                    self._patience *= 2
                    raise ConnectionError("the node's checkpoint is stuck")
            if self._key_order and self._order() != self._query["order"]:
                return False
        raise ConnectionError("the stream closed before the feed's end")


def _lines(response: http.client.HTTPResponse) -> Iterator[bytes]:
    """Yields whole lines, and drops what a broken stream leaves of the last."""
    pieces: list[bytes] = []
    while data := response.read1(1 << 16):
        pieces.append(data)
        if b"\n" in data:
            *lines, rest = b"".join(pieces).split(b"\n")
            pieces = [rest]
            yield from lines


def _timestamp(ts: Timestamp) -> str:
    if not isinstance(ts, datetime):
        return str(ts)
    if ts.tzinfo is None:
        raise ValueError("a datetime needs a time zone")
    return ts.astimezone(timezone.utc).isoformat()


def _base64(key: bytes | str) -> str:
    return base64.b64encode(key.encode() if isinstance(key, str) else key).decode()


def _consumer_path(name: str) -> str:
    return "/v1/consumers/" + quote(name, safe="")
