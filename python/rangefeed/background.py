"""The threads that do the writer's work.

An exception from a signal's handler can leave a lock held, and so can a fork. So the program's own threads take none: they hand work over, and wait on a queue.
"""

import _thread
import asyncio
import collections
import logging
import os
import queue
import selectors
import time
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from .resolver import addresses_of

T = TypeVar("T")

_WAKING_SECONDS = 0.002


def start(job: Callable[[], T], results: "queue.SimpleQueue[tuple[T] | BaseException]") -> None:
    """Runs a job in a new thread, or in this one if Python starts no more."""

    def run() -> None:
        try:
            results.put((job(),))
        except BaseException as failure:
            results.put(failure)

    if not _start_thread(run):
        run()


def _start_thread(run: Callable[[], None]) -> bool:
    try:
        _thread.start_new_thread(run, ())  # Thread.start would take a lock.
    except RuntimeError as failure:  # Python starts none while it exits, and an atexit function may still write.
        if "new thread" not in str(failure):
            raise
        return False
    return True


class _EventLoop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        # A child would share an epoll object with its parent, and could take the parent's sockets out of it.
        super().__init__(getattr(selectors, "PollSelector", selectors.SelectSelector)())
        self._dials: collections.Counter[object] = collections.Counter()

    async def getaddrinfo(self, host: bytes | str | None, port: bytes | str | int | None, **hints: int) -> list[Any]:
        """Puts each of a name's addresses first in turn, since one may be silent. asyncio's own threads would end with the main one."""
        answer: asyncio.Queue[list[Any] | Exception] = asyncio.Queue()

        def resolve() -> None:
            try:
                self.call_soon_threadsafe(answer.put_nowait, addresses_of(host, port, **hints))
            except Exception as failure:
                self.call_soon_threadsafe(answer.put_nowait, failure)

        if not _start_thread(resolve):
            resolve()
        if isinstance(found := await answer.get(), Exception):
            raise found
        first = self._dials[host, port] % len(found)
        self._dials[host, port] += 1
        return found[first:] + found[:first]


def _is_of_another_loop(record: logging.LogRecord) -> bool:
    """Keeps a broken connection of ours out of the program's log. Its calls fail, and say why."""
    try:
        return not isinstance(asyncio.get_running_loop(), _EventLoop)
    except RuntimeError:
        return True


logging.getLogger("asyncio").addFilter(_is_of_another_loop)


class Loop:
    """The event loop that does all of one process's I/O."""

    def __init__(self) -> None:
        self._loop = _EventLoop()
        self._tasks: set[asyncio.Task[object]] = set()
        self._posted: collections.deque[Callable[[], object]] = collections.deque()
        self._woken_until = 0.0
        self._threaded = _start_thread(self._loop.run_forever)

    @staticmethod
    def here() -> "Loop":
        if os.getpid() not in _current:
            _ever.append(loop := Loop())
            if _current.setdefault(os.getpid(), loop) is not loop:
                loop.soon(loop._loop.stop)
        return _current[os.getpid()]

    def is_here(self) -> bool:
        return _current.get(os.getpid()) is self

    def soon(self, job: Callable[[], object]) -> None:
        self._loop.call_soon_threadsafe(job)

    def post(self, job: Callable[[], object]) -> None:
        """Is soon(), but wakes the loop once for many jobs. That it has been woken is believed only briefly, since a signal may have prevented it."""
        self._posted.append(job)
        if (now := time.monotonic()) >= self._woken_until:
            self._woken_until = now + _WAKING_SECONDS
            self.soon(self._run_posted)

    def _run_posted(self) -> None:
        self._woken_until = 0
        while self._posted:
            self._posted.popleft()()

    def begin(self, job: Coroutine[object, object, T]) -> "asyncio.Task[T]":
        """Only the loop may call it."""
        self._tasks.add(task := self._loop.create_task(job))
        task.add_done_callback(self._tasks.discard)
        return task

    def take(self, answers: "queue.SimpleQueue[T]", seconds: float) -> T:
        """Returns what a posted job puts into the queue, or raises queue.Empty."""
        if self._threaded:
            return answers.get(timeout=max(seconds, 0))
        until = time.monotonic() + seconds
        while answers.empty() and time.monotonic() < until:
            self._loop.run_until_complete(asyncio.sleep(_WAKING_SECONDS))
        return answers.get_nowait()

    def run(self, job: Callable[[], Coroutine[object, object, T]], seconds: float) -> T:
        """Returns the job's result, or raises queue.Empty and lets it run on."""
        if not self._threaded:
            return self._loop.run_until_complete(job())
        done: queue.SimpleQueue[asyncio.Task[T]] = queue.SimpleQueue()
        self.soon(lambda: self.begin(job()).add_done_callback(done.put))
        return done.get(timeout=seconds).result()


_current: dict[int, Loop] = {}
_ever: list[Loop] = []
"""A child neither uses nor collects its parent's loop, so it says nothing on the parent's connections."""

if hasattr(os, "register_at_fork"):
    # A process can get the id of an ancestor that has ended. The hook runs no Python code, in which a signal's exception would be lost.
    os.register_at_fork(after_in_child=_current.clear)
