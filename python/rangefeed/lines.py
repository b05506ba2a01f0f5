"""The connections of the commit call, as internal/commitcall/doc.go specifies. Only the loop touches them, and other threads hand it their requests."""

import asyncio
import queue
import struct
import sys
import time
from pathlib import Path
from typing import cast

from .background import Loop
from .channels import Unanswered, host_and_port
from .nodes import read_certs

PART, GET, BATCH_GET = 0, 1, 7
MAX_REQUEST_BYTES = (160 << 10) - 9
UNKNOWN, COMMITTED, DROPPED, CONTENDED, MISROUTED, BUSY, LOCKED, NO_SESSION = range(8)
FORGOTTEN, ANSWERED = 13, 14
NO_CALL = -1
"""No store sends this outcome. It says that the request was not sent, since its store lacks the call."""

_HEAD = struct.Struct(">IQB")
_LENGTH_BYTES = 4
_CONNECT_SECONDS = 10.0
_FALL_BACK_SECONDS = 10.0
"""How long a store that lacked the call is taken to lack it."""
_MAX_GREETING_BYTES = 64 << 10

Reply = tuple[int, bytes]
"""An outcome and its body."""


class Ticket:
    """One request. Its reply, or why it has none, is put into each of its queues."""

    __slots__ = "address", "body", "kind", "line", "number", "own", "reads", "sent_at", "shared"

    def __init__(self, address: str, kind: int, body: bytes, shared: "queue.SimpleQueue[Reply | Unanswered] | None") -> None:
        self.address, self.kind, self.body, self.shared, self.sent_at = address, kind, body, shared, time.monotonic()
        self.own: queue.SimpleQueue[Reply | Unanswered] = queue.SimpleQueue()
        self.line: _Line | None = None
        self.number = self.reads = 0

    def answer(self, reply: Reply | Unanswered) -> None:
        self.own.put(reply)
        if self.shared is not None:
            self.shared.put(reply)

    def result(self, seconds: float) -> Reply:
        """Raises Unanswered if no reply has come within so long of the sending."""
        loop = Loop.here()
        try:
            reply = loop.take(self.own, self.sent_at + seconds - time.monotonic())
        except queue.Empty:
            loop.post(lambda: self.line.give_up(self) if self.line else None)
            raise Unanswered(f"{self.address}: no answer within {seconds:g} s", late=True) from None
        if isinstance(reply, Unanswered):
            raise Unanswered(str(reply), late=False)
        return reply


class _Line(asyncio.Protocol):
    def __init__(self, address: str, certs: Path | None) -> None:
        self.address, self.ended, self.lacks_call_until = address, False, 0.0
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._greeted, self._flushing, self._last, self._reads = False, False, 0, 0
        self._tickets: dict[int, Ticket] = {}
        self._unsent: list[Ticket] = []
        self._unread = bytearray()
        self._late = self._loop.call_later(_CONNECT_SECONDS, self.end, "no answer to a new connection")
        self._connecting = self._loop.create_task(self._connect(certs))

    async def _connect(self, certs: Path | None) -> None:
        try:
            await self._loop.create_connection(lambda: self, *host_and_port(self.address), ssl=read_certs(certs))
        except (OSError, ValueError) as failure:
            self.end(str(failure) or type(failure).__name__)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.write(f"POST /commits HTTP/1.1\r\nHost: {self.address}\r\nConnection: Upgrade\r\nUpgrade: rangefeed-commits\r\n\r\n".encode())

    def connection_lost(self, exc: Exception | None) -> None:
        self.end(str(exc or "the connection was closed"))

    def end(self, why: str, reply: Reply | None = None) -> None:
        tickets, self._tickets, self._unsent, self.ended = self._tickets, {}, [], True
        self._late.cancel()
        self._connecting.cancel()
        if self._transport:
            self._transport.abort()
        for ticket in tickets.values():
            ticket.answer(reply or Unanswered(f"{self.address}: {why}", late=False))

    def give_up(self, ticket: Ticket) -> None:
        """Ends a connection that has been silent since the ticket was sent. A new one may lead elsewhere."""
        if self._tickets.pop(ticket.number, None) and self._reads == ticket.reads and self._greeted:
            self.end("the store has fallen silent")

    def send(self, ticket: Ticket) -> None:
        self._last += 1
        ticket.line, ticket.number, ticket.reads, self._tickets[self._last] = self, self._last, self._reads, ticket
        self._unsent.append(ticket)
        if self._greeted and not self._flushing:
            self._flushing = True
            self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        pieces: list[bytes] = []
        for ticket in self._unsent:
            if ticket.number in self._tickets:
                pieces += _HEAD.pack(_HEAD.size - _LENGTH_BYTES + len(ticket.body), ticket.number, ticket.kind), ticket.body
        self._unsent, self._flushing = [], False
        if pieces and self._transport:
            self._transport.write(b"".join(pieces))

    def data_received(self, data: bytes) -> None:
        self._reads += 1
        unread, at = self._unread, 0
        unread += data
        if not self._greeted and not self._take_greeting():
            return
        while len(unread) - at >= _HEAD.size:
            length, number, outcome = _HEAD.unpack_from(unread, at)
            end = at + _LENGTH_BYTES + length
            if end < at + _HEAD.size:
                return self.end("a reply is not well-formed")
            if end > len(unread):
                break
            if ticket := self._tickets.pop(number, None):
                ticket.answer((outcome, bytes(unread[at + _HEAD.size : end])))
            at = end
        del unread[:at]

    def _take_greeting(self) -> bool:
        head, whole, _ = bytes(self._unread).partition(b"\r\n\r\n")
        if not whole and b"HTTP/".startswith(head[:5]) and len(head) < _MAX_GREETING_BYTES:
            return False
        if head.startswith(b"HTTP/1.1 101"):
            del self._unread[: len(head) + len(whole)]
            self._greeted = True
            self._late.cancel()
            self._flush()
        elif head.startswith(b"HTTP/1.1 503"):
            self.end("the store is not serving")
        else:  # If the writer is not allowed in, the older call says so too.
            self.lacks_call_until = time.monotonic() + _FALL_BACK_SECONDS
            self.end("", (NO_CALL, b""))
        return self._greeted


class Lines:
    def __init__(self, certs: Path | None) -> None:
        self._certs = certs
        self._open: dict[tuple[Loop, str], _Line] = {}

    def offered_by(self, address: str) -> bool:
        line = self._open.get((Loop.here(), address))
        return line is None or not line.ended or time.monotonic() >= line.lacks_call_until

    def send(self, tickets: list[Ticket]) -> None:
        """Sends requests together, and does not wait."""
        loop = Loop.here()

        def send() -> None:
            for ticket in tickets:
                line = self._open.get((loop, ticket.address))
                if line is None or line.ended:
                    line = self._open[loop, ticket.address] = _Line(ticket.address, self._certs)
                line.send(ticket)

        loop.post(send)

    def close(self) -> None:
        lines, self._open = self._open, {}
        for (loop, _), line in list(lines.items()):
            if loop.is_here():
                loop.soon(lambda line=line: line.end("the database has been closed"))  # type: ignore[misc]

    def __del__(self) -> None:
        if not sys.is_finalizing():
            self.close()
