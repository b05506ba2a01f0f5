"""Keeps exactly how far a program has been taken: a checkpoint, and what it has been given since.

The second part travels in the history, after a character that no node's history contains. It does no I/O.
"""

import base64
import heapq
import struct
from dataclasses import dataclass

import xxhash

from .calls import Query
from .events import Change, Checkpoint, Event, Progress, Row

_SEPARATOR = "~"
_HEAD = struct.Struct(">cQ")  # The kind, and a hash of the feed's keys.
_SNAPSHOT, _COMMIT_ORDER, _KEY_ORDER = b"s", b"c", b"k"
_LAST_CHANGE = struct.Struct(">QQQ")  # A count, a digest and a timestamp. The key follows.
_MARK = struct.Struct(">QQ")


@dataclass(slots=True)
class Roll:
    """How far a rolling snapshot has come, beside the feed's checkpoint. The node works out the rest."""

    active: bool
    resume: str = ""
    """That of the last progress."""
    row: bytes = b""
    """The key of the last row since."""

    def give(self, event: Event) -> None:
        match event:
            case Row():
                self.row = event.key
            case Progress():
                self.resume, self.row = event.resume, b""
            case Checkpoint(partial=False):
                self.active = False


class Place:
    def __init__(self, query: Query) -> None:
        """Is where a feed with that query begins, but for its checkpoint. It raises ValueError for a history that does not fit."""
        self.start: int | None = None
        """Where the feed began, once a node has accepted it."""
        self.checkpoint = 0
        self.history, amid, beyond = str(query.get("history", "")).partition(_SEPARATOR)
        """That of `checkpoint`, as a node gave it."""
        beyond, amid_roll, rolled = beyond.partition(_SEPARATOR)
        resume, _, row = rolled.partition(".")
        self.roll = Roll(bool(amid_roll) or query["snapshot"] == "rolling", resume, base64.urlsafe_b64decode(row + "=="))
        self.key_order = query["order"] == "key"
        self.in_snapshot = query["snapshot"] == "true" and not amid_roll
        self.ts, self.key = 0, base64.b64decode(str(query.get("snapshot_after_base64", "")))
        """The last row, or in commit order the last change."""
        self.count = self.digest = 0
        """In commit order, of the changes since the checkpoint."""
        self.early: list[tuple[int, int]] = []
        """In key order, a heap of their timestamps and digests."""
        selection = sorted(set(query.get("prefix_base64", ()))), [query.get(name) for name in ("start_base64", "end_base64", "partition")]
        self._keys = xxhash.xxh64_intdigest(repr(selection).encode())
        # A program that asks for rows again needs every change that follows them too.
        if beyond if amid_roll else amid and not self.roll.active:
            try:
                self._resume(base64.urlsafe_b64decode(beyond + "=="))
            except struct.error as error:
                raise ValueError("the history is not one that a feed has given; store it whole") from error

    def _resume(self, data: bytes) -> None:
        (kind, keys), rest = _HEAD.unpack_from(data), data[_HEAD.size :]
        if self.in_snapshot and (kind != _SNAPSHOT or self.key):
            return  # The program has asked for rows again, so it needs every change that follows them too.
        if keys != self._keys or kind not in (_SNAPSHOT, _KEY_ORDER if self.key_order else _COMMIT_ORDER):
            raise ValueError(
                "this position lies between two checkpoints, so it can be resumed only by the Python client, with the keys and the order of its own feed; "
                "to change those, go on to a checkpoint, and resume from that Checkpoint's ts and history"
            )
        if kind == _SNAPSHOT:
            self.in_snapshot, self.key = True, rest
        elif kind == _KEY_ORDER:
            self.early = sorted(_MARK.iter_unpack(rest))
        else:
            (self.count, self.digest, self.ts), self.key = _LAST_CHANGE.unpack_from(rest), rest[_LAST_CHANGE.size :]

    def before_first_checkpoint(self) -> bool:
        """Whether a snapshot is under way, and `checkpoint` is only its start."""
        return self.in_snapshot or (self.roll.active and self.checkpoint == self.start)

    def __str__(self) -> str:
        """Returns the history from which a feed goes on at exactly this place."""
        if self.roll.active:
            return _SEPARATOR.join((self.history, self._beyond(), f"{self.roll.resume}.{_text(self.roll.row)}"))
        return (self.history + _SEPARATOR + self._beyond()).removesuffix(_SEPARATOR)

    def _beyond(self) -> str:
        """Encodes what has been given since the checkpoint, if anything."""
        if self.in_snapshot:
            kind, rest = _SNAPSHOT, self.key
        elif self.early:
            kind, rest = _KEY_ORDER, b"".join(_MARK.pack(*mark) for mark in self.early)
        elif self.count:
            kind, rest = _COMMIT_ORDER, _LAST_CHANGE.pack(self.count, self.digest, self.ts) + self.key
        else:
            return ""
        return _text(_HEAD.pack(kind, self._keys) + rest)

    def give_changes(self, last: Change, digests: list[int]) -> None:
        """Notes some changes in commit order, which end with the last."""
        self.ts, self.key = last.ts, last.key
        self.count, self.digest = self.count + len(digests), (self.digest + sum(digests)) % 2**64

    def give(self, event: Event) -> None:
        if self.roll.active:
            self.roll.give(event)
        match event:
            case Change() if self.key_order:
                heapq.heappush(self.early, (event.ts, event.digest()))
            case Change():
                self.give_changes(event, [event.digest()])
            case Row() if self.in_snapshot:
                self.key = event.key
            case Progress():
                self.history = event.history or self.history
            case Checkpoint():
                self.checkpoint, self.history, self.in_snapshot = event.ts, event.history, False
                self.count = self.digest = 0
                while self.early and self.early[0][0] <= event.ts:
                    heapq.heappop(self.early)


def _text(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")
