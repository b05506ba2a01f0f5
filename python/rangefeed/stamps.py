"""Takes timestamps from the oracle, with one request for all the threads that wait. The line is kept on the loop, out of the reach of signals and forks."""

import asyncio
import copy
import queue
import threading
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from .background import Loop
from .channels import Unanswered
from .errors import Error, Overloaded, Unavailable

_SHED_FROM, _SHED_TO, _LOGICAL_MASK = 1 << 17, (1 << 17) + (1 << 14), (1 << 18) - 1
_MAX_ASKERS = 2048
_FIRST_PAUSE, _MAX_PAUSE, _SHED_PAUSE = 0.005, 0.2, 0.02
_MAX_SHED_SECONDS = 10.0
"""A transaction waits for an overloaded oracle for half of its time, and at most for this long."""
_SLACK_SECONDS = 20.0


def is_shed(ts: int) -> bool:
    """Says whether every store refuses a transaction with this start. For reads it is as good as any."""
    return _SHED_FROM <= ts & _LOGICAL_MASK < _SHED_TO


@dataclass(slots=True)
class _Asker:
    count: int
    until: float
    shed_until: float | None
    """It is None if shed timestamps will do."""
    answer: "queue.SimpleQueue[int | Error]" = field(default_factory=queue.SimpleQueue)


class Stamps:
    def __init__(self) -> None:
        self._waiting: dict[Loop, list[_Asker]] = {}

    def take(self, ask: Callable[[int], Awaitable[int]], count: int, seconds: float, *, admitted: bool) -> int:
        """Returns the first of some consecutive timestamps, which are not shed if they must be `admitted`. `ask` makes one try, on the loop."""
        loop, now = Loop.here(), time.monotonic()
        asker = _Asker(count, now + seconds, now + min(seconds / 2, _MAX_SHED_SECONDS) if admitted else None)

        def join() -> None:
            if loop not in self._waiting:
                self._waiting[loop] = []
                loop.begin(self._serve(loop, ask))
            self._waiting[loop].append(asker)

        loop.post(join)
        try:
            answer = loop.take(asker.answer, min(max(seconds, 0) + _SLACK_SECONDS, threading.TIMEOUT_MAX / 2))
        except queue.Empty:
            raise Unavailable("the writer's own thread has not answered") from None
        if isinstance(answer, Error):
            raise answer
        return answer

    async def _serve(self, loop: Loop, ask: Callable[[int], Awaitable[int]]) -> None:
        waiting, pause = self._waiting[loop], _FIRST_PAUSE
        try:
            while waiting:
                # Only those who wait already may have the answer. One who came later could miss a commit that it has heard of.
                askers, waiting[:] = waiting[:_MAX_ASKERS], waiting[_MAX_ASKERS:]
                try:
                    left = _hand_out(askers, await ask(sum(asker.count for asker in askers)))
                    wait, pause = _SHED_PAUSE, _FIRST_PAUSE
                except Unanswered as failure:
                    left = _end_overdue(askers, lambda asker: asker.until, Unavailable(f"gave up on the oracle: {failure}"))
                    wait, pause = pause, min(2 * pause, _MAX_PAUSE)
                except Error as refusal:
                    left = _end_overdue(askers, lambda _: 0, refusal)
                if left:
                    waiting[:0] = left
                    await asyncio.sleep(wait)
        finally:
            del self._waiting[loop]


def _hand_out(askers: list[_Asker], first: int) -> list[_Asker]:
    shed = []
    for asker in askers:
        if asker.shed_until is not None and (is_shed(first) or is_shed(first + asker.count - 1)):
            shed.append(asker)
        else:
            asker.answer.put(first)
        first += asker.count
    return shed and _end_overdue(shed, lambda asker: asker.shed_until or 0, Overloaded())


def _end_overdue(askers: list[_Asker], until: Callable[[_Asker], float], failure: Error) -> list[_Asker]:
    """Returns the others."""
    now = time.monotonic()
    for asker in askers:
        if until(asker) <= now:
            asker.answer.put(copy.copy(failure))
    return [asker for asker in askers if until(asker) > now]
