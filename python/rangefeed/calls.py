"""The requests of the HTTP API, and how to read their replies. It does no I/O."""

import base64
import http.client
import json
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from typing import Any, Generic, TypeVar
from urllib.parse import quote, urlencode

from .errors import DeletionsDiffer, Refused, Unavailable
from .events import Consumer, Sum, decode_consumer

Timestamp = int | datetime
"""A datetime means the last timestamp before that instant."""

Key = bytes | str

Query = dict[str, str | list[str]]

T = TypeVar("T")


@dataclass(frozen=True)
class Call(Generic[T]):
    method: str
    path: str
    decode: Callable[[Any], T]
    body: bytes = b""
    lengthy: bool = False
    """The reply may take any time, so it is awaited for as long as the node answers HEALTH."""
    once: bool = False
    """A second try could not tell what the first had done, so a try that fails is not repeated."""
    recount: "Callable[[int], Call[T]] | None" = None
    """Gives the call with another count of its consumer's deletions. The count makes a late copy harmless."""
    existed: bool = False
    """The consumer was there when its count was told, and that very request may have deleted it."""

    def refused(self, error: Refused) -> "Call[T] | None":
        """Returns the call to make instead, or None if all is done. Otherwise it raises the error."""
        if isinstance(error, DeletionsDiffer) and self.recount is not None:
            return self.recount(error.deletions)
        if self.existed and error.code == "not_found":
            return None
        raise error

    def failed(self, error: Exception) -> None:
        """Raises Unavailable unless the call may be repeated."""
        if self.once:
            raise Unavailable(f"{self.method} {self.path} may have taken effect, or still may: {error!r}") from error

    def result(self, reply: bytes) -> T:
        try:
            return self.decode(json.loads(reply))
        except json.JSONDecodeError as error:
            raise http.client.HTTPException("the reply was cut short") from error


HEALTH = "/healthz"
NODE_HEADER = "rangefeed-node"
"""In a reply to HEALTH, it tells one node from another."""


def now() -> Call[int]:
    return Call("GET", "/v1/now", lambda reply: int(reply["ts"]))


def audit(from_ts: Timestamp, until: Timestamp, keys: Query) -> Call[Sum]:
    query = keys | {"from": timestamp(from_ts), "until": timestamp(until)}
    return Call("GET", with_query("/v1/audit", query), lambda reply: Sum(reply["count"], int(reply["digest"], 16)), lengthy=True)


def ack(name: str, ts: Timestamp, history: str = "", deletions: int = 0) -> Call[Consumer]:
    """With a history, any other cluster than the one that it is from refuses the call."""
    body = {"ts": timestamp(ts), "deletions": deletions} | ({"history": history} if history else {})
    return Call("POST", _consumer_path(name) + "/ack", decode_consumer, json.dumps(body).encode(), recount=lambda n: ack(name, ts, history, n))


def consumer(name: str) -> Call[Consumer]:
    return Call("GET", _consumer_path(name), decode_consumer)


def consumers() -> Call[list[Consumer]]:
    return Call("GET", "/v1/consumers", lambda reply: [decode_consumer(c) for c in reply["consumers"]])


def delete_consumer(name: str, deletions: int = 0) -> Call[None]:
    path = with_query(_consumer_path(name), {"deletions": str(deletions)})
    return Call("DELETE", path, lambda _: None, once=True, recount=lambda n: delete_consumer(name, n), existed=deletions > 0)


def keys(prefix: Key | Sequence[Key] | None, start: Key | None, end: Key | None, partition: tuple[int, int] | str | None) -> Query:
    """Returns the parameters that select keys."""
    query: Query = {name + "_base64": encode(key) for name, key in (("start", start), ("end", end)) if key is not None}
    if prefix is not None:
        query["prefix_base64"] = [encode(p) for p in ([prefix] if isinstance(prefix, (bytes, bytearray, str)) else prefix)]
        if not query["prefix_base64"]:
            raise ValueError("the list of prefixes is empty; leave prefix out to read every key")
    if partition is not None:
        query["partition"] = partition if isinstance(partition, str) else "%d/%d" % partition
    return query


def with_query(path: str, query: Query) -> str:
    return path + "?" + urlencode(query, doseq=True)


def timestamp(ts: Timestamp) -> str:
    if not isinstance(ts, datetime):
        return str(ts)
    if ts.tzinfo is None:
        raise ValueError("a datetime needs a time zone")
    return ts.astimezone(timezone.utc).isoformat()


def earliest(text: str) -> int:
    """Returns the lowest timestamp that a node could take the result of `timestamp` for."""
    return int(text) if text.isdigit() else (int(datetime.fromisoformat(text).timestamp() * 1000 - 1) << 18) - 1


def encode(key: Key) -> str:
    return base64.b64encode(key.encode() if isinstance(key, str) else key).decode()


def _consumer_path(name: str) -> str:
    return "/v1/consumers/" + _step(name)


def group_path(name: str) -> str:
    return f"/v1/groups/{_step(name)}/report"


def feed_options(before: bool, interval: float | timedelta | None) -> Query:
    query: Query = {"before": str(before).lower()}
    if interval is not None:
        query["interval"] = f"{interval.total_seconds() if isinstance(interval, timedelta) else interval:f}s"
    return query


def beginning(if_new: str | Timestamp) -> str:
    return if_new if isinstance(if_new, str) else timestamp(if_new)


def _step(name: str) -> str:
    return quote(name, safe="").replace(".", "%2E")  # A name of dots is no step in a path.
