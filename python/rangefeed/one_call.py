"""Commits a transaction in one call to each of its ranges, as internal/commitcall/doc.go specifies."""

import contextlib
import functools
import queue
import time
from collections.abc import Mapping
from dataclasses import dataclass

from . import lines
from .background import Loop
from .channels import Unanswered
from .errors import Refused, Unavailable
from .outcomes import LOCKED, RETRYABLE, Aborted, Unknown, aborted_by, describe, refused_with
from .part import Part, Share, divide
from .stamps import is_shed
from .stores import Patience, Place, Stores, at_once
from .wire import Message

BLIND = (1 << 64) - 1
"""The read timestamp of a transaction that has read nothing."""

_MAX_SETBACKS, _BULKY_BYTES, _SETBACK_SECONDS = 5, 128 << 10, 10.0
"""Stalls have attempts dropped, and two phases would then hold the checkpoint back. So those follow only after so many
drops of a bulky transaction, whose parts a narrow link may never deliver together, and otherwise after so long."""
_BULKY_SHARE = 6
"""A bulky one stops sooner once its attempts have taken this part of its time, or there would be none left for two phases."""
_FIRST_ANSWER_SECONDS = 1.0
"""If no part has committed by then, each gets a thread that looks after it."""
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
        self._spare = 0 if is_shed(first_start) else first_start
        self.in_doubt: tuple[int, list[bytes]] | None = None
        """The start and the anchors of an attempt that may have committed."""

    def commit(self, keys: list[bytes]) -> int | None:
        """Returns the commit timestamp, or None if two phases are needed. It raises Aborted or Unknown."""
        patience, setbacks, since, began = Patience(self._seconds), 0, 0.0, time.monotonic()
        try:
            while True:
                shares: list[Share] = []
                if self.in_doubt is None:
                    if not (shares := divide(self._stores.by_range(keys, patience), self._writes)):
                        return None
                    start, self._spare = self._spare or self._stores.timestamp(patience, admitted=True), 0
                    self.in_doubt = start, [part[0] for _, part, _ in shares]
                verdict = self._send_all(*self.in_doubt, shares)
                if isinstance(verdict, int):
                    return verdict
                if not isinstance(verdict, _Again):
                    raise verdict
                self.in_doubt = None
                if not verdict.locked:
                    setbacks, since = setbacks + 1, since or time.monotonic()
                    bulky = sum(size for _, _, size in shares) > _BULKY_BYTES
                    if bulky and time.monotonic() - began >= self._seconds / _BULKY_SHARE:
                        return None
                    if setbacks >= _MAX_SETBACKS and (bulky or time.monotonic() - since >= min(_SETBACK_SECONDS, self._seconds / 2)):
                        return None
                patience.wait(verdict.why)
        except (Refused, Unavailable) as failure:  # No attempt is in doubt, since those give their failures as verdicts.
            raise aborted_by(failure) from failure

    def _send_all(self, start: int, anchors: list[bytes], shares: list[Share]) -> _Verdict:
        """Sends the parts, or with no shares cancels them. It returns once one has committed or aborted. After a drop it waits for the others, which may know of a conflict."""
        parts = [Part(start, self._read_ts, anchors, index, self._writes, []) for index in range(len(anchors))]
        for part, (_, keys, size) in zip(parts, shares):
            part.keys, part.size = keys, size
        answers: queue.SimpleQueue[lines.Reply | Unanswered] = queue.SimpleQueue()
        tickets = self._stores.post([(place, lines.PART, part.body(place)) for part, (place, _, _) in zip(parts, shares)], answers)
        if tickets:
            with contextlib.suppress(queue.Empty):
                first = Loop.here().take(answers, _FIRST_ANSWER_SECONDS)
                if isinstance(first, tuple) and first[0] == lines.COMMITTED:
                    return int.from_bytes(first[1], "big")
        sent = [(shares[index][0], tickets[index]) if tickets else None for index in range(len(parts))]
        patiences = [Patience(self._seconds) for _ in parts]
        found: _Verdict = Unknown()
        try:
            for verdict in at_once([functools.partial(self._send, *each) for each in zip(parts, patiences, sent)]):
                if isinstance(verdict, int | Aborted):
                    return verdict
                if isinstance(found, Unknown) or isinstance(verdict, _Again) and verdict.locked:
                    found = verdict
            return found
        finally:
            for patience in patiences:
                patience.end()

    def _send(self, part: Part, patience: Patience, sent: tuple[Place, lines.Ticket] | None) -> _Verdict:
        """Takes one part to its range."""
        patience.lost = not part.keys
        try:
            while True:
                verdict, final = _verdict_of(self._stores.call_part(part, patience, sent))
                if final or not patience.lost:
                    return verdict
                # This copy was refused, but an earlier one may have been locked. Only a cancel can tell.
                if not part.keys:
                    patience.wait(verdict.why if isinstance(verdict, _Again) else str(verdict))
                part.keys, sent = [], None
        except (Refused, Unavailable) as failure:
            return Unknown(f"transaction {part.start} may have committed: {failure}") if patience.lost else aborted_by(failure)


def _verdict_of(reply: Message) -> tuple[_Verdict, bool]:
    """Reads a reply, and says whether it holds for every copy of the part."""
    if reply.number(4):
        return reply.number(4), True
    errors = reply.messages(2)
    if not errors:
        return _Again("the store has given no outcome"), False
    outcome = reply.outcome or _outcome_of(errors)
    if outcome in (lines.DROPPED, lines.CONTENDED, lines.LOCKED, lines.NO_SESSION):
        return _Again(describe(errors[0]), outcome in (lines.CONTENDED, lines.LOCKED)), outcome in (lines.DROPPED, lines.CONTENDED)
    return refused_with(next((error for error in errors if not error.has(LOCKED)), errors[0])), False


def _outcome_of(errors: list[Message]) -> int | None:
    """Tells those outcomes from the words of a store that lacks the commit call, after which another attempt may succeed."""
    if errors[0].text(RETRYABLE).startswith(_DROPPED):
        return lines.CONTENDED if errors[-1].text(RETRYABLE).startswith(_CONTENDED) else lines.DROPPED
    if errors[0].text(RETRYABLE).startswith(_NOT_TAKEN):
        return lines.NO_SESSION
    return lines.LOCKED if all(error.has(LOCKED) for error in errors) else None
