"""Makes HTTP requests of whichever capture node answers."""

import http.client
import json
import logging
import random
import ssl
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .errors import Unavailable, refusal

log = logging.getLogger("rangefeed")

TRANSIENT = (OSError, http.client.HTTPException)
"""What another node, or a later try, may cure."""

_MAX_PAUSE = 0.5
_MAX_SILENCE_FACTOR = 16


class Nodes:
    def __init__(self, addresses: Sequence[str], certs: str | Path | None, silence: float, give_up_after: float | None) -> None:
        if not addresses:
            raise ValueError("give the address of at least one capture node")
        self.addresses = list(addresses)
        self.certs = None if certs is None else Path(certs)
        self.silence = silence
        self.give_up_after = give_up_after
        self.preferred = 0

    def connect(self, address: str, timeout: float) -> http.client.HTTPConnection:
        if self.certs is None:
            return http.client.HTTPConnection(address, timeout=timeout)
        # Read for each connection, so that renewed certificates are picked up.
        tls = ssl.create_default_context(cafile=self.certs / "ca.crt")
        tls.load_cert_chain(self.certs / "tls.crt", self.certs / "tls.key")
        return http.client.HTTPSConnection(address, timeout=timeout, context=tls)

    def call(self, method: str, path: str, body: object = None) -> Any:
        tries = Tries(self)
        while True:
            with tries.open(method, path, None if body is None else json.dumps(body)) as response:
                try:
                    return json.load(response)
                except (*TRANSIENT, json.JSONDecodeError) as error:
                    tries.failed(error)


class Tries:
    """Paces the tries of one call or feed, going round the nodes."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._at = nodes.preferred
        self._silence = nodes.silence
        self._pause = 0.0
        self._failing_since: float | None = None

    @property
    def address(self) -> str:
        return self._nodes.addresses[self._at]

    def open(self, method: str, path: str, body: str | None = None) -> http.client.HTTPResponse:
        """Returns a 200 reply, which the caller closes."""
        while True:
            connection = self._nodes.connect(self.address, self._silence)
            try:
                # With this header the reply takes over the socket.
                connection.request(method, path, body, {"Connection": "close"})
                response = connection.getresponse()
                if response.status == 200:
                    return response
                with response:
                    text = response.read()
                if response.status < 500:
                    raise refusal(_error_in(text))
                raise http.client.HTTPException(_error_in(text)["message"])
            except TRANSIENT as error:
                connection.close()
                self.failed(error)

    def served(self) -> None:
        self._pause, self._failing_since = 0.0, None

    def advanced(self) -> None:
        self._silence = self._nodes.silence

    def failed(self, error: Exception) -> None:
        """Waits, and turns to the next node."""
        nodes, now = self._nodes, time.monotonic()
        if self._failing_since is None:
            self._failing_since = now
            log.warning("capture node %s failed; trying again: %r", self.address, error)
        if nodes.give_up_after is not None and now - self._failing_since >= nodes.give_up_after:
            raise Unavailable(f"no capture node can serve; {self.address}: {error!r}") from error
        if isinstance(error, TimeoutError):
            self._silence = min(2 * self._silence, _MAX_SILENCE_FACTOR * nodes.silence)
        self._at = nodes.preferred = (self._at + 1) % len(nodes.addresses)
        time.sleep(self._pause * random.uniform(0.5, 1))
        self._pause = min(max(2 * self._pause, 0.01), _MAX_PAUSE)


def _error_in(text: bytes) -> dict[str, Any]:
    try:
        return dict(json.loads(text)["error"])
    except (ValueError, KeyError, TypeError):
        return {"code": "unknown", "message": text[:200].decode(errors="replace")}
