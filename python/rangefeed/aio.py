"""The client for asyncio. It has the same methods as `rangefeed.Client`, and uses no threads.

    client = rangefeed.aio.Client("127.0.0.1:7500")
    async with client.read(prefix="load/") as feed:
        async for event in feed:
            ...
"""

import asyncio
import http.client
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Generator, Mapping, Sequence
from contextlib import closing, suppress
from functools import partial
from ipaddress import ip_address
from typing import Any
from urllib.parse import urlsplit

import h11

from . import calls
from .acks import CLOSE_PATIENCE, TaskAcks
from .calls import Call, Key, Query, T, Timestamp
from .core import READ_BYTES, BaseClient, BaseFeed
from .errors import DeletionsDiffer, Refused
from .events import Change, Checkpoint, Consumer, Event, Sum, Transaction
from .groups import POLL, REPORT_EVERY, Assignment, BaseWorker, Standing
from .nodes import TRANSIENT, Hosts, Nodes, Outpaced, Tries, failure, keep_alive, log

__all__ = ["Client", "Feed", "Worker"]

_TURNS_FOR_A_READ = 4  # Of the event loop, in which a read of bytes that have arrived is sure to end.
_TURN_EVERY = 0.001  # Seconds. A loop that is behind never waits, and acknowledgements and reports each need many turns.


class Client(BaseClient["Feed", "Worker"]):
    """Reads the feed without blocking the event loop. Await what `read` returns, or use it in `async with`."""

    def _feed(self, query: Query) -> "Feed":
        return Feed(self._nodes, query, self._max_early_changes)

    def _worker(self, *settings: Any) -> "Worker":
        return Worker(self, *settings)

    async def _settle(self, name: str | None) -> None:
        for feed in self._feeds_of(name):
            await feed._background.settle()

    async def now(self) -> int:
        """Returns a fresh timestamp, above every commit acknowledged before the call."""
        return await _call(self._nodes, calls.now())

    async def audit(
        self,
        from_ts: Timestamp,
        until: Timestamp,
        *,
        prefix: Key | Sequence[Key] | None = None,
        start: Key | None = None,
        end: Key | None = None,
        partition: tuple[int, int] | str | None = None,
    ) -> Sum:
        """Has the stores count the changes above `from_ts` and at or below `until`, from their own data."""
        return await _call(self._nodes, calls.audit(from_ts, until, calls.keys(prefix, start, end, partition) | self._accept_loss))

    async def ack(self, name: str, ts: Timestamp) -> Consumer:
        """Creates or advances a named consumer, so that the history above `ts` is kept."""
        return await _call(self._nodes, self._ack(name, ts))

    async def consumer(self, name: str) -> Consumer:
        """Raises Refused, with the code not_found, if there is none of that name."""
        await self._settle(name)
        return await _call(self._nodes, calls.consumer(name))

    async def consumers(self) -> list[Consumer]:
        await self._settle(None)
        return await _call(self._nodes, calls.consumers())

    async def delete_consumer(self, name: str) -> None:
        """After Unavailable, the deletion may still happen. Call again until it returns or raises not_found, and then it cannot."""
        await _call(self._nodes, calls.now())  # This finds a node that serves.
        await self._settle(name)  # A later acknowledgement would create the name again.
        await _call(self._nodes, calls.delete_consumer(name))
        self._snapshots.pop(name, None)


class Feed(BaseFeed):
    """An asynchronous iterator of events, with each change once. It is for one task at a time.

    A wait for the feed's next event may be cancelled, as by `asyncio.wait_for`. No event is
    lost, and the feed stays usable.
    """

    def __init__(self, nodes: Nodes, query: Query, max_early_changes: int) -> None:
        super().__init__(nodes, query, max_early_changes)
        self._connection: _Connection | None = None
        self._advancing: asyncio.Task[None] | None = None
        self._reading: asyncio.Task[bytes] | None = None
        self._turn_due = 0.0
        self._background: TaskAcks = TaskAcks(str(query.get("consumer")), partial(_call, nodes))

    def __await__(self) -> Generator[Any, None, "Feed"]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> "Feed":
        """Returns once a node has accepted the feed."""
        try:
            while not self._began and not self._over:
                await self._wait()
        except BaseException:
            self._give_up()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        """Ends the feed. It waits up to five seconds for the last `ack` to reach the cluster, and logs a failure."""
        self.close()
        await self._background.settle()

    def close(self) -> None:
        """Ends the feed. The last `ack` is sent only if the event loop goes on, so prefer `aclose`."""
        self._background.close()
        super().close()
        if self._advancing is not None:
            self._advancing.cancel()
        self._disconnect()

    def __aiter__(self) -> AsyncIterator[Event]:
        return self

    async def __anext__(self) -> Event:
        if self._unfinished and not self._over:
            raise RuntimeError("a wait of transactions() was cancelled amid a transaction: go on with transactions(), which has its first changes")
        if self._fresh and self._put_back is None and not self._over and time.monotonic() < self._turn_due:
            return self._fresh.popleft()
        event = await self._take()
        if event is None:
            raise StopAsyncIteration
        self._pass(event)
        return event

    def changes(self) -> AsyncIterator[Change]:
        self._refuse_snapshot()
        return _Only(self, Change)

    def checkpoints(self) -> AsyncIterator[Checkpoint]:
        return _Only(self, Checkpoint)

    def transactions(self) -> AsyncIterator[Transaction]:
        """Gives whole transactions, each held in memory."""
        self._refuse_parts_of_transactions()
        return _Transactions(self)

    async def ack(self, *, all_done: bool = False) -> None:
        """Acknowledges `checkpoint` as the feed's consumer. See `rangefeed.Feed.ack`."""
        if (call := self._ack_due(all_done)) is not None:
            ts, changes = self.checkpoint, self._unacknowledged
            await self._background.put(call, self._ack_must_wait())
            self._acknowledged(ts, changes)

    async def flush(self) -> None:
        """Waits until the cluster has recorded the last checkpoint that `ack` has chosen to send."""
        await self._background.settle()
        self._background.check()

    async def _take(self) -> Event | None:
        """Returns the next event, or None once the feed is over."""
        if (now := time.monotonic()) >= self._turn_due:
            self._turn_due = now + _TURN_EVERY
            await asyncio.sleep(0)
        try:
            while (event := self._next_event()) is None and not self._over:
                if self._merger.held is None:
                    await self._wait()
                else:
                    self._merger.looked(await self._look())
            if event is None:
                self._check_end()
        except Exception:
            self._give_up()
            raise
        if event is None:
            await self.aclose()
        return event

    async def _wait(self) -> None:
        """Waits for one try to end.

        The try has a task of its own, which outlives a cancelled wait. Otherwise a caller that
        polled more often than the silence lasts would never let a silent node be left.
        """
        if self._advancing is None:
            self._advancing = asyncio.create_task(self._advance())
        await asyncio.wait([self._advancing])
        ended, self._advancing = self._advancing, None
        if not ended.cancelled():
            ended.result()

    async def _advance(self) -> None:
        """Makes one try to connect, or to receive."""
        try:
            if self._connected and self._connection is not None:
                reading, self._reading = self._reading or self._connection.read(), None
                self._receive(await _unless_outpaced(self._tries, reading))
                return
            self._disconnect()
            await asyncio.sleep(self._tries.pause)
            self._connection = _Connection(self._tries)
            self._accepted(await _within(self._tries.silence, self._connection.request("GET", self._path(), headers=self._headers())))
        except DeletionsDiffer as error:
            self._recount(error.deletions)
        except TRANSIENT as error:
            self._hang_up(error)

    async def _look(self) -> bool:
        """Receives some of what has already arrived, if there is any. Any other read, or its failure, is left for `_advance`."""
        if self._connection is None:
            return False
        reading = self._reading = self._reading or asyncio.create_task(self._connection.read())
        for _ in range(_TURNS_FOR_A_READ):
            if not reading.done():
                await asyncio.sleep(0)
        if not reading.done() or reading.cancelled() or reading.exception() is not None or not reading.result():
            return False
        self._reading = None
        self._receive(reading.result())
        return True

    def _disconnect(self) -> None:
        if self._reading is not None:
            self._reading.cancel()
            self._reading = None
        if self._connection is not None:
            self._connection.close()


class Worker(BaseWorker):
    """Is `rangefeed.Worker`, for `async with` and `async for`. A program that blocks the event loop for seconds loses its slots."""

    def __init__(self, client: Client, *settings: Any) -> None:
        super().__init__(*settings)
        self._client = client
        self._feed: Feed | None = None
        self._hurried = asyncio.Event()
        self._reporter: asyncio.Task[None] | None = None

    async def __aenter__(self) -> "Worker":
        """Returns once the worker has joined its group."""
        if self._reporter is None:
            self._standing = await self._send_report()
            self._reporter = asyncio.create_task(self._keep_reporting())
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        """Sends the last `ack`, and hands the slots to the other workers. If that takes over five seconds, the group frees them by itself."""
        self._closed = True
        if self._is_forked():
            return
        self._stop_reading()
        self._hurry()
        if self._reporter is not None:
            await asyncio.wait([self._reporter], timeout=CLOSE_PATIENCE)
            if self._reporter.cancel():
                log.warning("the worker could not leave its group, so its last changes will be read again")

    def __aiter__(self) -> AsyncIterator[Event | Assignment]:
        return self

    async def __anext__(self) -> Event | Assignment:
        self._left_at = None
        try:
            while not self._closed:
                if self._reporter is None:
                    await self.__aenter__()
                if (event := self._ready()) is not None:
                    return event
                if self._waiting is not None or not self._may_read():
                    await asyncio.sleep(POLL)
                else:
                    self._feed = self._feed or self._client._feed(dict(self._feed_query))
                    try:
                        self._waiting = await anext(self._feed, None)
                    except Refused as refusal:
                        self._waiting = refusal
            raise StopAsyncIteration
        finally:
            self._left_at = time.monotonic()

    def _stop_reading(self) -> None:
        if self._feed is not None:
            self._feed.close()
            self._feed = None

    def _hurry(self) -> None:
        self._hurried.set()

    async def _keep_reporting(self) -> None:
        try:
            while True:
                rest = asyncio.get_running_loop().call_later(REPORT_EVERY, self._hurry)
                await self._hurried.wait()
                rest.cancel()
                self._hurried.clear()
                if self._closed:
                    await self._send_report(leave=True)
                    return
                if not self._is_absent():
                    self._standing = await self._send_report()
        except Exception as error:
            self._failure = error

    async def _send_report(self, leave: bool = False) -> Standing:
        return await _call(self._client._nodes, self._report(leave), self._hosts)


class _Transactions(AsyncIterator[Transaction]):
    """Is no generator, for the same reason as `_Only`."""

    def __init__(self, feed: Feed) -> None:
        self._feed = feed

    async def __anext__(self) -> Transaction:
        feed = self._feed
        while (event := await feed._take()) is not None:
            if (whole := feed._gather(event)) is not None:
                return whole
            if feed._acks_for_program(event):
                await feed.ack()
        raise StopAsyncIteration

    async def aclose(self) -> None:
        self._feed._give_up()


class _Only(AsyncIterator[T]):
    """A feed's events of one type. A generator would do, but that cancelling a wait would end it."""

    def __init__(self, feed: Feed, kind: type[T]) -> None:
        self._feed, self._kind = feed, kind

    async def __anext__(self) -> T:
        while True:
            event = await anext(self._feed)
            if isinstance(event, self._kind):
                return event
            if self._feed._acks_for_program(event):
                await self._feed.ack()


class _Connection:
    """Carries one request to the node whose turn it is, and perhaps a greeting before that."""

    def __init__(self, tries: Tries) -> None:
        self._tries, self._address, self._tls = tries, tries.address, tries.nodes.tls()
        self._http = h11.Connection(h11.CLIENT)
        self._writer: asyncio.StreamWriter | None = None
        self._ended = False  # The reply's body.

    async def request(self, method: str, path: str, body: bytes = b"", headers: Mapping[str, str] | None = None) -> dict[str, str]:
        """Returns the headers of a 200 reply."""
        status, answered = await self._exchange(method, path, body, {"Connection": "close", **(headers or {})})
        if status != 200:
            raise failure(status, await self.read_all())
        return answered

    async def greet(self) -> str | None:
        """Returns which node the connection has led to."""
        _, headers = await self._exchange("GET", calls.HEALTH, b"", {"Connection": "keep-alive"})
        await self.read_all()
        if self._http.their_state is not h11.DONE:  # The other end keeps no connection open.
            self.close()
            self._writer = None
        self._http, self._ended = h11.Connection(h11.CLIENT), False
        return headers.get(calls.NODE_HEADER)

    async def _exchange(self, method: str, path: str, body: bytes, more_headers: Mapping[str, str]) -> tuple[int, dict[str, str]]:
        if self._writer is None:
            self._reader, self._writer = await self._dial()
            if (stream := self._writer.get_extra_info("socket")) is not None:
                keep_alive(stream)
        headers = [("Host", self._address), *more_headers.items(), ("Content-Length", str(len(body)))]
        self._writer.write(self._http.send(h11.Request(method=method, target=path, headers=headers)) + body)
        reply = await self._event()
        while not isinstance(reply, h11.Response):
            reply = await self._event()
        return reply.status_code, {name.decode(): value.decode("latin-1") for name, value in reply.headers}

    async def _dial(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        node = urlsplit("//" + self._address)
        dial = partial(asyncio.open_connection, port=node.port, ssl=self._tls, server_hostname=self._tls and node.hostname, limit=READ_BYTES)
        if _is_ip(node.hostname or ""):  # Looking it up would take a thread.
            return await dial(node.hostname)
        found = self._tries.known() or await asyncio.get_running_loop().getaddrinfo(node.hostname, node.port, type=socket.SOCK_STREAM)
        *others, last = self._tries.in_turn(found)
        for host in others:
            with suppress(OSError):
                return await dial(host)
        return await dial(last)

    async def read(self) -> bytes:
        """Returns some of the reply's body, or nothing at its end."""
        if self._ended:
            return b""
        chunks, event = [], await self._event()
        while isinstance(event, h11.Data):
            chunks.append(event.data)
            try:
                event = self._http.next_event()
            except h11.RemoteProtocolError:  # The next call finds that again.
                event = h11.NEED_DATA
        self._ended = event is not h11.NEED_DATA
        return b"".join(chunks)

    async def read_all(self) -> bytes:
        body = b""
        while data := await self.read():
            body += data
        return body

    async def _event(self) -> object:
        try:
            while (event := self._http.next_event()) is h11.NEED_DATA:
                self._http.receive_data(await self._reader.read(READ_BYTES))
        except h11.RemoteProtocolError as error:
            raise http.client.HTTPException(str(error)) from error
        return event

    def close(self) -> None:
        if self._writer is not None:
            self._writer.transport.abort()  # To close TLS politely would wait for a node that may be silent.


def _is_ip(host: str) -> bool:
    try:
        ip_address(host)
    except ValueError:
        return False
    return True


async def _call(nodes: Nodes, call: Call[T], hosts: Hosts | None = None) -> T:
    tries = Tries(nodes, hosts)
    while True:
        await asyncio.sleep(tries.pause)
        try:
            with closing(_Connection(tries)) as connection:
                if not call.lengthy:
                    return call.result(await _within(tries.silence, _fetch(connection, call)))
                node = await _within(tries.silence, connection.greet())
                return call.result(await _while_alive(tries, node, _fetch(connection, call)))
        except Refused as error:
            if (again := call.refused(error)) is None:
                return call.decode(None)
            call = again
            tries.served()
        except TRANSIENT as error:
            call.failed(error)
            tries.failed(error)


async def _fetch(connection: _Connection, call: Call[T]) -> bytes:
    await connection.request(call.method, call.path, call.body)
    return await connection.read_all()


async def _within(seconds: float, work: Awaitable[T]) -> T:
    """Is `asyncio.wait_for`, which before Python 3.12 could swallow a cancellation."""
    task = asyncio.ensure_future(work)
    try:
        await asyncio.wait([task], timeout=seconds)
        if not task.done():
            raise TimeoutError("the node is silent")
        return task.result()
    finally:
        task.cancel()


async def _answers(tries: Tries) -> bool:
    try:
        with closing(_Connection(tries)) as probe:
            await _within(tries.silence, probe.request("GET", calls.HEALTH))
    except (*TRANSIENT, Refused):
        return False
    return True


async def _compare(tries: Tries) -> Outpaced | None:
    comparison = tries.compare()
    try:
        probe = next(comparison)
        while True:
            probe = comparison.send(await _answers(probe))
    except StopIteration as end:
        found: Outpaced | None = end.value
        return found


async def _unless_outpaced(tries: Tries, reading: Awaitable[bytes]) -> bytes:
    """Waits for a feed's bytes. If they are overdue, it gives up a node that is silent while another is not."""
    if tries.patience is None:
        return await _within(tries.silence, reading)
    began = time.monotonic()
    task, comparing = asyncio.ensure_future(_within(tries.silence, reading)), None
    try:
        await asyncio.wait([task], timeout=tries.patience)
        if not task.done():
            comparing = asyncio.create_task(_compare(tries))
            await asyncio.wait([task, comparing], return_when=asyncio.FIRST_COMPLETED)
            if not task.done() and (found := comparing.result()) is not None:
                raise found
        data = await task
        tries.waited(time.monotonic() - began)
        return data
    finally:
        task.cancel()
        if comparing is not None:
            comparing.cancel()


async def _while_alive(tries: Tries, node: str | None, work: Awaitable[T]) -> T:
    """Waits for work for as long as the node answers other requests."""
    task = asyncio.ensure_future(work)
    try:
        while True:
            await asyncio.wait([task], timeout=tries.silence)
            if task.done():
                return task.result()
            with closing(_Connection(tries)) as probe:
                headers = await _within(tries.silence, probe.request("GET", calls.HEALTH))
            tries.probed(headers.get(calls.NODE_HEADER) == node)
    finally:
        task.cancel()
