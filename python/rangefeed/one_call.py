"""Commits a transaction in one call to each of its ranges, as docs/commit-call.md specifies."""

import functools
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from .errors import Refused, Unavailable
from .outcomes import LOCKED, RETRYABLE, Aborted, Unknown, aborted_by, describe, refused_with
from .stores import Patience, Place, Stores, at_once
from .wire import Field, Message, mutation

BLIND = (1 << 64) - 1
"""The read timestamp of a transaction that has read nothing."""

_PART_MARKER = (1 << 64) - 2
_LOCK_TTL_MILLIS = 3000
_MAX_PARTS, _MAX_PART_KEYS, _MAX_PART_BYTES = 64, 512, 128 << 10
_MAX_DROPS = 5
"""After so many attempts it is left to two phases, which wait for a slow range for as long as it takes."""
_DROPPED, _NOT_TAKEN = "the transaction was dropped", "this store takes no sequenced commits"
_CONTENDED = "other writers have one of its keys"


@dataclass(frozen=True)
class _Again:
    """The attempt has failed, and another may succeed."""

    why: str
    locked: bool = False


_Verdict = int | _Again | Aborted | Unknown


class OneCall:
    def __init__(self, stores: Stores, writes: Mapping[bytes, bytes | None], read_ts: int, first_start: int, seconds: float) -> None:
        """`first_start` is an unused timestamp to name the first attempt, or zero."""
        self._stores, self._writes, self._read_ts, self._seconds = stores, writes, read_ts, seconds
        self._spare = first_start
        self.in_doubt: tuple[int, list[bytes]] | None = None
        """The start and the anchors of an attempt that may have committed."""

    def commit(self, keys: list[bytes]) -> int | None:
        """Returns the commit timestamp, or None if two phases are needed. It raises Aborted or Unknown."""
        patience, drops = Patience(self._seconds), 0
        try:
            while drops < _MAX_DROPS:
                if self.in_doubt is not None:
                    verdict = self._send_all(*self.in_doubt, [[] for _ in self.in_doubt[1]])
                elif parts := self._divide(keys, patience):
                    start, self._spare = self._spare or self._stores.timestamp(patience), 0
                    self.in_doubt = start, [part[0] for part in parts]
                    verdict = self._send_all(*self.in_doubt, parts)
                else:
                    break
                if isinstance(verdict, int):
                    return verdict
                if not isinstance(verdict, _Again):
                    raise verdict
                self.in_doubt, drops = None, drops + (not verdict.locked)
                patience.wait(verdict.why)
        except (Refused, Unavailable) as failure:  # No attempt is in doubt, since those give their failures as verdicts.
            raise aborted_by(failure) from failure
        return None

    def _divide(self, keys: list[bytes], patience: Patience) -> list[list[bytes]]:
        """Returns the keys of each range, or nothing if they exceed a limit."""
        parts: list[list[bytes]] = []
        largest = anchors = 0
        for part in self._stores.by_range(keys, patience):
            if len(parts) == _MAX_PARTS or len(part) > _MAX_PART_KEYS:
                return []
            parts.append(part)
            largest = max(largest, sum(len(key) + len(self._writes[key] or b"") + len(part[0]) for key in part))
            anchors += len(part[0])
        return parts if largest + anchors <= _MAX_PART_BYTES else []

    def _send_all(self, start: int, anchors: list[bytes], parts: list[list[bytes]]) -> _Verdict:
        """Returns once a part has committed or aborted. After a drop it waits for the others, which may know of a conflict."""
        patiences = [Patience(self._seconds) for _ in parts]
        found: _Verdict = Unknown()
        try:
            for verdict in at_once([functools.partial(self._send, start, anchors, *each) for each in zip(anchors, parts, patiences)]):
                if isinstance(verdict, int | Aborted):
                    return verdict
                if isinstance(found, Unknown) or isinstance(verdict, _Again) and verdict.locked:
                    found = verdict
            return found
        finally:
            for patience in patiences:
                patience.end()

    def _send(self, start: int, anchors: list[bytes], anchor: bytes, part: list[bytes], patience: Patience) -> _Verdict:
        """Takes one part to its range. A part with no keys is a cancel."""

        def fields(place: Place) -> Iterator[Field]:
            nonlocal part
            if part and not place.reaches(part[-1]):  # The range has split.
                part = []
            yield from ((2, mutation(key, self._writes[key])) for key in part)
            yield 3, anchor
            yield from [(4, start), (5, _LOCK_TTL_MILLIS), (9, self._read_ts), (14, _PART_MARKER)]
            yield from ((12, other) for other in anchors)

        patience.lost = not part
        try:
            while True:
                verdict, final = _verdict_of(self._stores.call("KvPrewrite", anchor, fields, patience)[1])
                if final or not patience.lost:
                    return verdict
                # This copy was refused, but an earlier one may have been locked. Only a cancel can tell.
                if not part:
                    patience.wait(verdict.why if isinstance(verdict, _Again) else str(verdict))
                part = []
        except (Refused, Unavailable) as failure:
            return Unknown(f"transaction {start} may have committed: {failure}") if patience.lost else aborted_by(failure)


def _verdict_of(reply: Message) -> tuple[_Verdict, bool]:
    """Reads a reply, and says whether it holds for every copy of the part."""
    if reply.number(4):
        return reply.number(4), True
    verdict = _Again("the store has given no outcome")
    for error in reply.messages(2):
        if error.text(RETRYABLE).startswith(_DROPPED):
            return _Again(describe(error), reply.messages(2)[-1].text(RETRYABLE).startswith(_CONTENDED)), True
        if not error.has(LOCKED) and not error.text(RETRYABLE).startswith(_NOT_TAKEN):
            return refused_with(error), False
        verdict = _Again(describe(error), error.has(LOCKED))
    return verdict, False
