"""The writer's connections."""

import asyncio
import contextlib
import queue
import ssl
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

try:
    from grpclib import GRPCError, Status
    from grpclib.client import Channel, UnaryUnaryMethod
    from grpclib.encoding.base import CodecBase
except ImportError as missing:
    raise ImportError("the writer needs grpclib: install this package as rangefeed[writer]") from missing

from .background import Loop
from .errors import Refused
from .nodes import read_certs

_FINAL = {
    Status.PERMISSION_DENIED: "forbidden",
    Status.UNAUTHENTICATED: "forbidden",
    Status.INVALID_ARGUMENT: "bad_request",
    Status.OUT_OF_RANGE: "outcome_unknown",
}
_SLACK_SECONDS = 10
"""A call that outlasts its deadline by this is left behind."""


class Unanswered(Exception):
    def __init__(self, why: str, late: bool) -> None:
        super().__init__(why)
        self.late = late


class _Encoded(CodecBase):
    __content_subtype__ = "proto"

    def encode(self, message: bytes, message_type: object) -> bytes:
        return message

    def decode(self, data: bytes, message_type: object) -> bytes:
        return data


class _Channel(Channel):
    """Only its loop makes or uses it."""

    def __init__(self, host: str, port: int, tls: ssl.SSLContext | None) -> None:
        self.home, self.calls = Loop.here(), 0
        super().__init__(host, port, codec=_Encoded(), ssl=tls)

    def close_soon(self) -> None:
        if self.home.is_here():
            self.home.soon(self.close)

    def __del__(self) -> None:
        if not sys.is_finalizing():
            self.close_soon()


class Channels:
    def __init__(self, certs: Path | None) -> None:
        self._certs = certs
        read_certs(certs)  # A missing file is an error now, and not at the first call.
        self._open: dict[tuple[Loop, str], _Channel] = {}

    def call(self, address: str, method: str, request: bytes, seconds: float) -> bytes:
        deadline = time.monotonic() + seconds
        try:
            return Loop.here().run(lambda: self.call_on_loop(address, method, request, deadline), seconds + _SLACK_SECONDS)
        except queue.Empty:
            raise Unanswered(f"{address}: the writer's own thread has not answered", late=False) from None

    def close(self) -> None:
        channels, self._open = self._open, {}
        for channel in list(channels.values()):
            channel.close_soon()

    async def call_on_loop(self, address: str, method: str, request: bytes, until: float) -> bytes:
        name = Loop.here(), address
        channel = self._open.get(name) or self._open.setdefault(name, self._dial(address))
        channel.calls += 1
        try:
            # On the wire a stream of one request and one reply, as for a timestamp, is a unary call.
            return await UnaryUnaryMethod(channel, method, bytes, bytes)(request, timeout=max(until - time.monotonic(), 0))
        except (Exception, asyncio.CancelledError) as failure:  # However a connection fails, the request may have arrived.
            status, why = (failure.status, failure.message) if isinstance(failure, GRPCError) else (None, str(failure))
            if status in _FINAL:
                raise Refused(_FINAL[status], f"{address}: {why}") from None
            # A new channel dials afresh, and with renewed certificates. Other calls may still be using this one.
            if self._open.get(name) is channel:
                self._open.pop(name, None)
            late = status is Status.DEADLINE_EXCEEDED or time.monotonic() >= until
            raise Unanswered(f"{address}: {why or type(failure).__name__}", late) from None
        finally:
            channel.calls -= 1
            if not channel.calls and self._open.get(name) is not channel:
                channel.close()

    def _dial(self, address: str) -> _Channel:
        try:
            if tls := read_certs(self._certs):
                tls.set_alpn_protocols(["h2"])
        except OSError as failure:  # A renewal may have replaced only some of the files so far.
            raise Unanswered(f"{self._certs}: {failure}", late=False) from None
        return _Channel(*host_and_port(address), tls)


def host_and_port(address: str) -> tuple[str, int]:
    with contextlib.suppress(ValueError):
        parts = urlsplit("//" + address.strip())
        if parts.hostname and not parts.path:
            return parts.hostname, parts.port or 443  # As gRPC specifies.
    raise ValueError(f"{address!r} is not an address such as '127.0.0.1:7400'")
