"""Sends a feed's acknowledgements in the background: one at a time, and only the latest."""

import asyncio
import queue
import threading
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from .calls import Call
from .events import Consumer
from .nodes import log

REST = 1.0
"""Seconds after each acknowledgement, since that is a durable write on control."""
CLOSE_PATIENCE = 5.0
"""How many seconds closing a feed waits for its last acknowledgement."""


class Acks:
    """What both kinds know. The program's side takes no lock, which an exception from a signal's handler could leave held."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.consumer: Consumer | None = None
        """The last answer."""
        self._latest: Call[Consumer] | None = None
        self._sent: Call[Consumer] | None = None
        self._failure: Exception | None = None

    def check(self) -> None:
        """Raises the failure of an earlier acknowledgement, once."""
        failure, self._failure = self._failure, None
        if failure is not None:
            raise failure

    def _unsent(self) -> Call[Consumer] | None:
        return None if (latest := self._latest) is self._sent else latest

    def _warn(self) -> None:
        if self._unsent() is not None or self._failure is not None:
            log.warning("the last acknowledgement of consumer %r has failed, so it will get some changes again: %r", self.name, self._failure or "no answer")


class ThreadAcks(Acks):
    def __init__(self, name: str, send: Callable[[Call[Consumer]], Consumer]) -> None:
        super().__init__(name)
        self._send = send
        self._orders: queue.SimpleQueue[queue.SimpleQueue[None] | None] = queue.SimpleQueue()  # Each wakes the thread, and a queue also waits for it.
        self._thread: threading.Thread | None = None
        self.closed = False

    def put(self, call: Call[Consumer], wait: bool) -> None:
        if wait and self._unsent() is None:
            self.consumer = self._send(call)
            return
        self._latest = call
        if self._thread is None or not self._thread.is_alive():  # As in a child process.
            self._thread = threading.Thread(target=self._run, name="rangefeed-acks", daemon=True)
            self._thread.start()
        if self._orders.empty():
            self._orders.put(None)
        if wait:
            self.settle()
            self.check()

    def settle(self, seconds: float | None = None) -> None:
        """Waits until the latest acknowledgement has been answered."""
        if self._unsent() is not None and self._thread is not None and self._thread.is_alive():
            done: queue.SimpleQueue[None] = queue.SimpleQueue()
            self._orders.put(done)
            with suppress(queue.Empty):
                done.get(timeout=seconds)

    def close(self) -> None:
        if not self.closed:
            if self._thread is not threading.current_thread():  # The garbage collector may run on any.
                self.settle(CLOSE_PATIENCE)
                self._warn()
            self.closed, self._latest = True, self._sent
            self._orders.put(None)

    def _run(self) -> None:
        due = 0.0
        while not self.closed:
            try:
                waiter = self._orders.get(timeout=None if self._unsent() is None else max(0, due - time.monotonic()))
            except queue.Empty:
                waiter = None
            if (call := self._unsent()) is not None and not self.closed and (waiter is not None or time.monotonic() >= due):
                try:
                    self.consumer = self._send(call)
                except Exception as failure:
                    self._failure = failure
                self._sent, due = call, time.monotonic() + REST
            if waiter is not None:
                waiter.put(None)


class TaskAcks(Acks):
    def __init__(self, name: str, send: Callable[[Call[Consumer]], Awaitable[Consumer]]) -> None:
        super().__init__(name)
        self._send = send
        self._task: asyncio.Task[None] | None = None
        self._hurried = asyncio.Event()
        self._due = 0.0

    async def put(self, call: Call[Consumer], wait: bool) -> None:
        self._latest = call
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._run())
        if wait:
            await self.settle()
            self.check()

    async def settle(self) -> None:
        """Waits until the latest acknowledgement has been answered."""
        if self._task is not None and not self._task.done():
            self._hurried.set()
            await asyncio.wait([self._task])

    def close(self) -> None:
        """Has the last one sent at once, and given up after a while."""
        if self._task is not None and not self._task.done():
            self._hurried.set()
            limit = self._task.get_loop().call_later(CLOSE_PATIENCE, self._task.cancel)
            self._task.add_done_callback(lambda _: limit.cancel())
            self._task.add_done_callback(lambda _: self._warn())

    async def _run(self) -> None:
        while self._unsent() is not None:
            rest = asyncio.get_running_loop().call_later(max(0, self._due - time.monotonic()), self._hurried.set)
            await self._hurried.wait()
            rest.cancel()
            self._hurried.clear()
            if (call := self._unsent()) is not None:
                try:
                    self.consumer = await self._send(call)
                except Exception as failure:
                    self._failure = failure
                self._sent, self._due = call, time.monotonic() + REST
