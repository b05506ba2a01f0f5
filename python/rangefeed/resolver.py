"""Resolves host names. The C library holds locks meanwhile, which a forked child would never get."""

import encodings.idna  # getaddrinfo would import it later, and a child that is forked just then would get half of it.
import os
import socket
import threading
import time
from typing import Any

_FORK_WAIT_SECONDS = 1
"""A look-up that takes longer is waiting for a server, and holds no lock."""

_entrance = threading.Lock()
_busy: set[int] = set()


def addresses_of(host: bytes | str | None, port: bytes | str | int | None, **hints: int) -> list[Any]:
    with _entrance:
        _busy.add(threading.get_ident())
    try:
        return sorted(socket.getaddrinfo(host, port, **hints))
    finally:
        _busy.discard(threading.get_ident())


def _await_look_ups() -> None:
    until = time.monotonic() + _FORK_WAIT_SECONDS
    while _busy and time.monotonic() < until:
        time.sleep(0.001)
    _busy.clear()


if hasattr(os, "register_at_fork"):  # The last hook to be registered runs first.
    os.register_at_fork(before=_await_look_ups)
    os.register_at_fork(before=_entrance.acquire, after_in_parent=_entrance.release, after_in_child=_entrance.release)
