"""One range's share of a sequenced transaction, in the forms that internal/commitcall/doc.go specifies."""

import struct
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass

from .stores import Place
from .wire import Field, mutation

_MAX_PARTS, _MAX_KEYS, _MAX_BYTES = 64, 512, 128 << 10
_CUT_BYTES = _MAX_BYTES - (8 << 10)
"""A part is cut here, which leaves room for the list of anchors."""
_MAX_KEY_BYTES = (1 << 16) - 1
_MARKER, _LOCK_TTL_MILLIS = (1 << 64) - 2, 3000
_SHORT, _HEAD, _OPERATION, _LONG = struct.Struct(">H"), struct.Struct(">QQBB"), struct.Struct(">BH"), struct.Struct(">I")

Share = tuple[Place, list[bytes], int]
"""The place, the keys and the size of a part."""


def divide(ranges: Iterable[tuple[Place, list[bytes]]], writes: Mapping[bytes, bytes | None]) -> list[Share]:
    """Cuts the keys of each range into parts. It returns nothing if they exceed a limit."""
    shares: list[Share] = []
    for place, keys in ranges:
        first = size = 0
        for at, key in enumerate(keys):
            more = len(key) + len(writes[key] or b"")
            if at > first and (at - first == _MAX_KEYS or size + more + len(keys[first]) > _CUT_BYTES):
                shares.append((place, keys[first:at], size))
                first, size = at, 0
            size += more + len(keys[first])
            if len(shares) == _MAX_PARTS or len(key) > _MAX_KEY_BYTES:
                return []
        shares.append((place, keys[first:], size))
    return shares if max(size for _, _, size in shares) + sum(len(keys[0]) for _, keys, _ in shares) <= _MAX_BYTES else []


@dataclass(slots=True)
class Part:
    """With no keys it is a cancel."""

    start: int
    read_ts: int
    anchors: list[bytes]
    index: int
    writes: Mapping[bytes, bytes | None]
    keys: list[bytes]
    size: int = 0

    @property
    def anchor(self) -> bytes:
        return self.anchors[self.index]

    def fit(self, place: Place) -> None:
        """Makes it a cancel if its range has split."""
        if self.keys and not place.reaches(self.keys[-1]):
            self.keys = []

    def body(self, place: Place) -> bytes:
        pieces = [_SHORT.pack(len(place.context)), place.context, _HEAD.pack(self.start, self.read_ts, self.index, len(self.anchors))]
        for anchor in self.anchors:
            pieces += _SHORT.pack(len(anchor)), anchor
        for key in self.keys:
            value = self.writes[key]
            pieces += _OPERATION.pack(value is None, len(key)), key, _LONG.pack(len(value or b"")), value or b""
        return b"".join(pieces)

    def fields(self) -> Iterator[Field]:
        """Yields those of a PrewriteRequest, for a store that lacks the commit call."""
        yield from ((2, mutation(key, self.writes[key])) for key in self.keys)
        yield 3, self.anchor
        yield from [(4, self.start), (5, _LOCK_TTL_MILLIS), (9, self.read_ts), (14, _MARKER)]
        yield from ((12, anchor) for anchor in self.anchors)
