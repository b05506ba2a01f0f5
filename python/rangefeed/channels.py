"""The writer's connections. They keep gRPC away from signals and forks, after either of which it can hang for good."""

import _thread
import functools
import os
import queue
import threading
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

try:
    import grpc
except ImportError as missing:
    raise ImportError("the writer needs grpcio: install this package as rangefeed[writer]") from missing

from .errors import Refused

_OPTIONS = [("grpc.max_receive_message_length", -1), ("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]
_FINAL = {
    grpc.StatusCode.PERMISSION_DENIED: "forbidden",
    grpc.StatusCode.UNAUTHENTICATED: "forbidden",
    grpc.StatusCode.INVALID_ARGUMENT: "bad_request",
    grpc.StatusCode.OUT_OF_RANGE: "outcome_unknown",
}
_SLACK_SECONDS = 10
"""A call that outlasts its deadline by this is left behind, as after a fork amid the program's own use of gRPC."""

T = TypeVar("T")


class Unanswered(Exception):
    def __init__(self, why: str, late: bool) -> None:
        super().__init__(why)
        self.late = late


def start(job: Callable[[], T], results: "queue.SimpleQueue[tuple[T] | BaseException]") -> None:
    """Runs a job in a new thread. Unlike Thread.start, this takes no lock that an exception from a signal could leave held."""

    def run() -> None:
        try:
            results.put((job(),))
        except BaseException as failure:
            results.put(failure)

    try:
        _thread.start_new_thread(run, ())
    except RuntimeError as failure:  # Python starts none while it exits, and an atexit function may still write.
        if "new thread" not in str(failure):
            raise
        run()


class Channels:
    def __init__(self, certs: Path | None) -> None:
        self._certs = certs
        self._credentials()  # A missing file is an error now, and not at the first call.
        self._open: dict[str, grpc.Channel] = {}

    def call(self, address: str, method: str, request: bytes, seconds: float) -> bytes:
        """Calls from another thread, since a signal's exception inside gRPC can leave a channel locked."""
        results: queue.SimpleQueue[tuple[bytes] | BaseException] = queue.SimpleQueue()
        start(lambda: _gate.run(self, lambda: self._call(address, method, request, seconds)), results)
        try:
            result = results.get(timeout=seconds + _SLACK_SECONDS)
        except queue.Empty:
            raise Unanswered(f"{address}: gRPC has not returned", late=False) from None
        if isinstance(result, BaseException):
            raise result
        return result[0]

    def close(self) -> None:
        channels, self._open = self._open, {}
        for channel in list(channels.values()):
            channel.close()

    def _call(self, address: str, method: str, request: bytes, seconds: float) -> bytes:
        channel = self._open.get(address) or self._open.setdefault(address, self._dial(address))
        try:
            # On the wire a stream of one request and one reply, as for a timestamp, is a unary call.
            send: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(method)
            return send(request, timeout=seconds)
        except grpc.RpcError as failure:
            if failure.code() in _FINAL:
                raise Refused(_FINAL[failure.code()], f"{address}: {failure.details()}") from None
            # A new channel dials at once, and with renewed certificates. Other threads may still be using this one.
            if self._open.get(address) is channel:
                self._open.pop(address, None)
            raise Unanswered(f"{address}: {failure.details()}", failure.code() == grpc.StatusCode.DEADLINE_EXCEEDED) from None

    def _dial(self, address: str) -> grpc.Channel:
        _keep_grpc_running(os.getpid())
        credentials = self._credentials()
        return grpc.secure_channel(address, credentials, _OPTIONS) if credentials else grpc.insecure_channel(address, _OPTIONS)

    def _credentials(self) -> grpc.ChannelCredentials | None:
        if self._certs is None:
            return None
        return grpc.ssl_channel_credentials(*((self._certs / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")))


@functools.cache
def _keep_grpc_running(process: int) -> grpc.Channel:
    """Keeps a channel that never connects. gRPC shuts down in the background after its last, and can hang if a fork comes meanwhile."""
    return grpc.insecure_channel("127.0.0.1:0", _OPTIONS)


class _ForkGate:
    """Has a fork wait for the calls that are under way, and closes all channels, so that the child inherits neither."""

    def __init__(self) -> None:
        self.renew()

    def renew(self) -> None:
        self._entrance, self._changed, self._calls = threading.Lock(), threading.Condition(), 0
        self._users: weakref.WeakSet[Channels] = weakref.WeakSet()

    def run(self, user: Channels, call: Callable[[], bytes]) -> bytes:
        with self._entrance, self._changed:
            self._calls += 1
            self._users.add(user)
        try:
            return call()
        finally:
            with self._changed:
                self._calls -= 1
                self._changed.notify()

    def shut(self) -> None:
        self._entrance.acquire()
        with self._changed:
            self._changed.wait_for(lambda: not self._calls, _SLACK_SECONDS)
        for user in self._users:
            user.close()

    def reopen(self) -> None:
        self._entrance.release()


_gate = _ForkGate()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_gate.shut, after_in_parent=_gate.reopen, after_in_child=_gate.renew)
