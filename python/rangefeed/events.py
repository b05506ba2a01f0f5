"""What a feed yields. A timestamp is Unix milliseconds shifted left 18 bits, plus a counter."""

import base64
import struct
from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from typing import Any

import xxhash


def time_of(ts: int) -> datetime:
    """Returns the physical part of a timestamp."""
    return datetime.fromtimestamp(0, timezone.utc) + timedelta(milliseconds=ts >> 18)


@dataclass(frozen=True, slots=True)
class Change:
    """One write of a committed transaction."""

    ts: int
    key: bytes
    value: bytes | None
    """None for a delete. An empty value is not one."""
    before: bytes | None = None
    """The previous value, if it was asked for and there was one."""

    def digest(self) -> int:
        """Returns what this change adds, modulo 2**64, to a checkpoint's digest."""
        head = struct.pack(">QcI", self.ts, b"D" if self.value is None else b"P", len(self.key))
        return xxhash.xxh64_intdigest(head + self.key + (self.value or b""))


@dataclass(frozen=True, slots=True)
class Transaction:
    """All of one commit's changes to the keys asked for, in key order."""

    ts: int
    changes: tuple[Change, ...]


@dataclass(frozen=True, slots=True)
class Checkpoint:
    """Every change at or below `ts` has been yielded, and none will be again."""

    ts: int
    count: int
    """Like `digest`, of the changes since the previous checkpoint's timestamp."""
    digest: int
    history: str = field(default="", compare=False)
    """Ties `ts` to this cluster and to what it held. Save the two together, and resume with both."""
    partial: bool = False
    """Rows of a rolling snapshot may still follow. To resume without skipping those, save the feed's `history` instead."""


@dataclass(frozen=True, slots=True)
class Sum:
    """The count and digest of some changes. Add a feed's checkpoints to `Sum()` to compare them with an audit."""

    count: int = 0
    digest: int = 0

    def __add__(self, other: "Sum | Checkpoint") -> "Sum":
        return Sum(self.count + other.count, (self.digest + other.digest) % 2**64)


@dataclass(frozen=True, slots=True)
class Row:
    """A key that was live at a snapshot's timestamp."""

    key: bytes
    value: bytes


@dataclass(frozen=True, slots=True)
class Progress:
    """Every row at or below `after` has been yielded. A rolling snapshot has `resume` in its place."""

    after: bytes
    ranges_done: int
    ranges: int
    history: str = field(default="", compare=False)
    resume: str = field(default="", compare=False, repr=False)
    rows: int = 0
    """About how many a rolling snapshot has had."""
    fraction: float = 0
    """An estimate of the part of a rolling snapshot that is done."""


@dataclass(frozen=True, slots=True)
class Heartbeat:
    """A second has passed without a checkpoint. The fields say why, if that is known."""

    range: int | None = None
    store: int | None = None
    cause: str | None = None
    txn: int | None = None


@dataclass(frozen=True, slots=True)
class Consumer:
    """A name under which checkpoints have been acknowledged."""

    name: str
    ts: int
    lag: timedelta
    hold_left: timedelta


Event = Change | Checkpoint | Row | Progress | Heartbeat


def decode(line: dict[str, Any]) -> Event | None:
    """Decodes a line of the feed, or returns None for a type that it does not know."""
    match line["type"]:
        case "change":
            value = _bytes(line, "value") if line["op"] == "put" else None
            before = _bytes(line, "before") if "before" in line or "before_base64" in line else None
            return Change(_timestamp(line), _bytes(line, "key"), value, before)
        case "checkpoint":
            return Checkpoint(_timestamp(line), int(line["count"]), int(line["digest"], 16), _history(line), line.get("partial") is True)
        case "row":
            return Row(_bytes(line, "key"), _bytes(line, "value"))
        case "progress" if "resume" in line:
            return Progress(b"", line["ranges_done"], line["ranges"], _history(line), str(line["resume"]), line["rows"], line["fraction"])
        case "progress":
            return Progress(_bytes(line, "after"), line["ranges_done"], line["ranges"], _history(line))
        case "heartbeat":
            held = line.get("held_by") or {}
            txn = int(held["txn"]) if "txn" in held else None
            return Heartbeat(held.get("range"), held.get("store"), held.get("cause"), txn)
    return None


def decode_consumer(body: dict[str, Any]) -> Consumer:
    lag, hold_left = timedelta(seconds=body["lag_seconds"]), timedelta(seconds=body["hold_left_seconds"])
    return Consumer(body["name"], int(body["ts"]), lag, hold_left)


def _timestamp(line: dict[str, Any]) -> int:
    if not 0 <= (ts := int(line["ts"])) < 2**64:
        raise ValueError(f"{ts} is not a timestamp")
    return ts


def _history(line: dict[str, Any]) -> str:
    if not isinstance(history := line.get("history", ""), str):
        raise TypeError("the history is not text")
    return history


def _bytes(line: dict[str, Any], name: str) -> bytes:
    text: str | None = line.get(name)
    return base64.b64decode(line[name + "_base64"]) if text is None else text.encode()
