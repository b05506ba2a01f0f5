"""Cuts a reply into lines and blocks of changes, and decodes the blocks. It does no I/O.

A block is the changes as their digest hashes them, so it costs a fraction of what JSON does. A node of an earlier release sends only lines.
"""

import re
import struct
from typing import Any

from xxhash import xxh64_intdigest

from .errors import BrokenFeed
from .events import Change

CONTENT_TYPE = "application/vnd.rangefeed.blocks"

_HEADER = re.compile(rb'\{"type":"block","bytes":(\d{1,9}),"before_bytes":(\d{1,9})\}')
_RECORD = struct.Struct(">IQBI")  # Its length, a timestamp, P or D, and the key's length.
_PUT = ord("P")

Block = tuple[bytes, bytes]
"""Changes, and their previous values if those were asked for."""


class Cutter:
    def __init__(self) -> None:
        self._pieces: list[bytes] = []
        self._size = 0
        self._block: tuple[int, int] | None = None  # The sizes of the one that is arriving.

    def cut(self, data: bytes) -> list[bytes | Block]:
        """Returns what these bytes complete."""
        self._pieces.append(data)
        self._size += len(data)
        if self._size < sum(self._block) if self._block else b"\n" not in data:
            return []
        text, at = b"".join(self._pieces), 0
        whole: list[bytes | Block] = []
        while True:
            if self._block is not None:
                middle, end = at + self._block[0], at + sum(self._block)
                if end > len(text):
                    break
                whole.append((text[at:middle], text[middle:end]))
                at, self._block = end, None
            if (end := text.find(b"\n", at)) < 0:
                break
            if header := _HEADER.fullmatch(text, at, end):
                self._block = int(header[1]), int(header[2])
            else:
                whole.append(text[at:end])
            at = end + 1
        self._pieces, self._size = [text[at:]], len(text) - at
        return whole


class _Draft:
    """Becomes a Change. A frozen class takes four times as long to fill."""

    __slots__ = ("ts", "key", "value", "before")
    ts: int
    key: bytes
    value: bytes | None
    before: bytes | None


def decode(block: Block) -> tuple[list[Change], list[int]]:
    """Returns the changes, and the digest of each."""
    changes, digests = _records(block[0])
    if block[1]:
        previous, _ = _records(block[1])
        if len(previous) != len(changes):
            raise BrokenFeed(f"{len(changes)} changes came with {len(previous)} previous values")
        for change, was in zip(changes, previous):
            object.__setattr__(change, "before", was.value)
    return changes, digests


def _records(data: bytes) -> tuple[list[Change], list[int]]:
    changes: list[Any] = []
    digests: list[int] = []
    at, end, head = 0, len(data), _RECORD.unpack_from
    try:
        while at < end:
            size, ts, op, key_size = head(data, at)
            record = data[at + 4 : (at := at + 4 + size)]
            change: Any = _Draft()
            change.ts = ts
            change.key = record[13 : 13 + key_size]
            change.value = record[13 + key_size :] if op == _PUT else None
            change.before = None
            change.__class__ = Change
            changes.append(change)
            digests.append(xxh64_intdigest(record))
    except struct.error as error:
        raise BrokenFeed("a block of changes is cut short") from error
    if at != end:
        raise BrokenFeed("a block of changes is cut short")
    return changes, digests
