"""Keeps the writer from having more transactions open than end in good time, by the rules of internal/window.

A thread takes a free place by itself, with steps that a signal may interrupt anywhere. The line of those that wait is kept on the loop.
"""

import asyncio
import collections
import queue
import statistics
import threading
import time
from dataclasses import dataclass, field

from .background import Loop
from .errors import Overloaded

_FIRST_PLACES, _LEAST_PLACES, _SPARE_PLACES, _MAX_GROWTH, _FADING = 256, 16, 2, 8, 0.97
_SLACK_SHARE, _LEAST_SLACK, _MAX_SLACK = 5, 0.5, 1.0
"""Calls may take longer than the best that has been seen by one part in so many of the time for which the writer tries, within these bounds, or twice that best."""
_ROUND_SECONDS, _ROUND_CALLS, _MAX_ROUND_SECONDS = 0.1, 8, 1.0
_TICK_SECONDS, _PERIOD_TICKS, _OUTRUN_PERIODS = 0.025, 10, 4
_MAX_PATIENCE, _LEAST_WAIT = 10.0, 6.0


class Size:
    """Says how many calls may be open. Behind a bottleneck, a call's time is in proportion to the calls that were open when it began."""

    def __init__(self, slack: float = _LEAST_SLACK) -> None:
        self.places, self._best, self._slack = _FIRST_PLACES, 0.0, slack
        self._slow = 0.0, 0.0  # The calls that were open in a slow round, and the time that they took.

    def target(self) -> float:
        return self._best + max(self._best, self._slack)

    def end_round(self, calls: list[tuple[int, float]]) -> None:
        """Takes, for each call that has succeeded, how many were open at its start and how long it took."""
        if not calls:
            self.places = max(self.places // 2, _LEAST_PLACES)
            return
        among, took = (statistics.median(column) for column in zip(*calls))
        self._best, (slow_among, slow_took) = min(self._best or took, took), self._slow
        alike = abs(took - slow_took) < slow_took / 4
        if self.target() >= 0.8 * took:
            self._slow = 0, 0
        elif among <= slow_among / 3 and alike or slow_among and among <= _LEAST_PLACES:  # This writer's own calls are not the cause.
            self._best, self._slow = took, (0, 0)
        elif among >= slow_among or not alike:
            self._slow = among, took
        target = self.target()
        fitting = int(statistics.median(n * target / max(seconds, target / _MAX_GROWTH) for n, seconds in calls)) + _SPARE_PLACES
        if took <= target:
            self.places = max(fitting, int(_FADING * self.places), min(self.places, _FIRST_PLACES))
        else:
            self.places = max(min(fitting, self.places + _SPARE_PLACES), min(self.places, int(among)) // 2, _LEAST_PLACES)


@dataclass(eq=False, slots=True)
class Place:
    room: "_Room"
    began: float = 0.0
    among: int = 0
    impatient: float = 0.0
    hopeless: float = 0.0
    answer: "queue.SimpleQueue[bool]" = field(default_factory=queue.SimpleQueue)

    def leave(self, succeeded: bool | None = None) -> None:
        """None says nothing about the load, and False that the call has run out of time or was shed."""
        room, now = self.room, time.monotonic()
        room.open.pop(self, None)
        if succeeded:
            room.calls.append((self.among, now - self.began))
            room.ended += 1
        lasted = now - room.round_began
        if succeeded is not None and (lasted >= _MAX_ROUND_SECONDS or lasted >= _ROUND_SECONDS and len(room.calls) >= _ROUND_CALLS):
            calls, room.calls, room.round_began = room.calls, [], now
            room.size.end_round(calls[:: 1 + len(calls) // 64])
        if any(room.lines) and room.loop.is_here():
            room.loop.post(room.let_in)


class _Room:
    """One process's share of a window. Only the loop calls its methods."""

    def __init__(self, loop: Loop, slack: float) -> None:
        self.loop, self.size, self.round_began = loop, Size(slack), time.monotonic()
        self.open: dict[Place, None] = {}  # The oldest first.
        self.calls: list[tuple[int, float]] = []
        self.lines: tuple[collections.deque[Place], ...] = collections.deque(), collections.deque()
        self.ended = self._came = self._let_in = self._refused = 0
        self._ticks = self._outrun_for = self._impatient = self._newest_first = 0

    def admit(self, place: Place) -> None:
        place.began, place.among, self.open[place] = time.monotonic(), len(self.open) + 1, None

    def join(self, place: Place, ahead: bool) -> None:
        self._came += 1
        self.lines[not ahead].append(place)
        if not self._ticks:
            self._tick()
        self.let_in()

    def let_in(self) -> None:
        for line in self.lines:
            while line and len(self.open) < self.size.places:
                self._let_in += 1
                self.admit(place := line.pop() if self._newest_first else line.popleft())
                place.answer.put(True)

    def _tick(self) -> None:
        now, self._ticks = time.monotonic(), self._ticks + 1
        if self._ticks % _PERIOD_TICKS == 0:
            self._end_period()
        for line in self.lines:
            while line and now > (line[0].impatient if self._impatient else line[0].hopeless):
                self._refused += 1
                line.popleft().answer.put(False)
        for place in list(self.open):  # Calls that take far longer than the rest wait for a dead range or in the program's code, or were interrupted.
            if now - place.began <= 2 * self.size.target():
                break
            self.open.pop(place, None)
        self.let_in()
        if any(self.lines):
            asyncio.get_running_loop().call_later(_TICK_SECONDS, self._tick)
        else:
            self._ticks = self._outrun_for = self._impatient = self._newest_first = 0

    def _end_period(self) -> None:
        """Takes neither a burst nor a stall for an overload. In the first calls soon stop coming, and in the second none ends."""
        self._outrun_for = self._outrun_for + 1 if self.ended and self._came > 1.1 * max(self._let_in, self.ended) else 0
        outrun = self._outrun_for >= _OUTRUN_PERIODS or self._impatient > 1 and self._outrun_for > 0
        self._impatient = _OUTRUN_PERIODS if outrun else max(self._impatient - 1, 0)
        self._newest_first = _OUTRUN_PERIODS if self._refused > 0.1 * self._let_in else max(self._newest_first - 1, 0)
        self.ended = self._came = self._let_in = self._refused = 0


class Window:
    def __init__(self, seconds: float) -> None:
        """`seconds` is for how long the writer tries."""
        self._patience, self._longest = min(seconds / 4, _MAX_PATIENCE), min(max(seconds, _LEAST_WAIT), threading.TIMEOUT_MAX / 4)
        self._slack = min(max(seconds / _SLACK_SHARE, _LEAST_SLACK), _MAX_SLACK)
        self._rooms: dict[Loop, _Room] = {}

    def enter(self, *, ahead: bool = False) -> Place:
        """Waits for a place, or raises Overloaded. A call that has already done some work goes `ahead` of the others."""
        loop = Loop.here()
        room = self._rooms.get(loop) or self._rooms.setdefault(loop, _Room(loop, self._slack))
        place = Place(room)
        if len(room.open) < room.size.places and not any(room.lines):
            room.admit(place)
            return place
        now = time.monotonic()
        place.impatient, place.hopeless = now + self._patience, now + self._longest
        loop.post(lambda: room.join(place, ahead))
        try:
            if loop.take(place.answer, 2 * self._longest):
                return place
        except queue.Empty:
            pass
        raise Overloaded
