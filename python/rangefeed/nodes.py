"""Chooses the capture node to try next, and when. It does no I/O."""

import copy
import http.client
import json
import logging
import random
import socket
import ssl
import time
from collections.abc import Generator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from .errors import UNREADABLE, Refused, Unavailable, refusal

log = logging.getLogger("rangefeed")

TRANSIENT = (OSError, http.client.HTTPException)
"""What another node, or a later try, may cure."""

_MAX_PAUSE = 0.5
_LEAST_PATIENCE, _IDLE_GAP, _GAP_MEMORY = 0.15, 0.25, 16
_ANSWER_SECONDS, _LEAST_ANSWER_SECONDS = 0.5, 0.1
_MAX_SILENCE_FACTOR = 16
_PROBES_BEFORE_LEAVING = 5
_SECONDS_BETWEEN_WARNINGS = 10
# The first probe goes after five idle seconds, which macOS sets by another name. Five that are lost end the connection.
_KEEP_ALIVE = {"TCP_KEEPIDLE": 5, "TCP_KEEPALIVE": 5, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 5}


Hosts = dict[str, Sequence[tuple[Any, ...]]]
"""What `getaddrinfo` has found for each address, since that last failed."""


class Outpaced(ConnectionError):
    def __init__(self, other: str, steps: int) -> None:
        super().__init__(f"the node is silent while {other} answers")
        self.steps = steps
        """How many turns it is to that one."""


class Nodes:
    def __init__(self, addresses: Sequence[str], certs: str | Path | None, silence: float, give_up_after: float | None) -> None:
        if not addresses:
            raise ValueError("give the address of at least one capture node")
        self.addresses = [address.strip() for address in addresses]
        self.silence = silence
        self.give_up_after = give_up_after
        self.preferred = 0
        """The turn with which a call begins. Turns go round the addresses."""
        self._certs = None if certs is None else Path(certs)
        self.tls()  # A missing file is an OSError, which later on would be retried for ever.

    def tls(self) -> ssl.SSLContext | None:
        return read_certs(self._certs)


def read_certs(certs: Path | None) -> ssl.SSLContext | None:
    """Each connection reads the certificates, so that renewed ones are picked up."""
    if certs is None:
        return None
    context = ssl.create_default_context(cafile=certs / "ca.crt")
    context.load_cert_chain(certs / "tls.crt", certs / "tls.key")
    return context


class Tries:
    """Paces the tries of one call or feed, going round the nodes."""

    def __init__(self, nodes: Nodes, hosts: Hosts | None = None) -> None:
        """Calls that share `hosts` look a name up again only after a failure."""
        self.nodes, self._hosts = nodes, hosts
        self.silence = nodes.silence
        """How long the node may send nothing."""
        self.pause = 0.0
        """How long to wait before the next try."""
        self._at = nodes.preferred
        self._backoff = 0.0
        self._failing_since: float | None = None
        self._warned_at = 0.0
        self._strangers, self._strangers_borne = 0, _PROBES_BEFORE_LEAVING
        self._gap = _IDLE_GAP  # The usual wait for a feed's next bytes.

    @property
    def address(self) -> str:
        return self.nodes.addresses[self._at % len(self.nodes.addresses)]

    def known(self) -> Sequence[tuple[Any, ...]] | None:
        return None if self._hosts is None else self._hosts.get(self.address)

    def in_turn(self, found: Sequence[tuple[Any, ...]]) -> list[str]:
        """Orders the hosts that `getaddrinfo` has found for `address`. Each round begins with another, since one may accept connections and stay silent."""
        if self._hosts is not None:
            self._hosts[self.address] = found
        hosts: list[str] = [info[4][0] for info in found]
        if rounds := self._at // len(self.nodes.addresses):
            hosts.sort()  # A resolver that rotates its answers could otherwise undo the turn.
        return hosts[rounds % len(hosts) :] + hosts[: rounds % len(hosts)]

    def served(self) -> None:
        self.pause, self._backoff, self._failing_since = 0.0, 0.0, None

    def advanced(self) -> None:
        self.silence = self.nodes.silence

    @property
    def patience(self) -> float | None:
        """How long a feed waits for bytes before it compares its node with the others, or None if there are none."""
        return max(2 * self._gap, _LEAST_PATIENCE) if len(set(self.nodes.addresses)) > 1 else None

    def waited(self, seconds: float) -> None:
        """Takes the time that a feed's bytes were in coming."""
        self._gap += (min(seconds, 2 * self._gap + _LEAST_PATIENCE) - self._gap) / _GAP_MEMORY

    def compare(self) -> Generator["Tries", bool, "Outpaced | None"]:
        """Yields tries with which to ask for HEALTH, and is sent whether each was answered.

        It returns an error if another node answers, and the present one does not in twice that time.
        So a quiet feed, a stuck checkpoint or a fault of the reader's own link makes no reader leave.
        """
        for steps in range(1, len(self.nodes.addresses)):
            other, began = self._probe(steps, _ANSWER_SECONDS), time.monotonic()
            if other.address != self.address and (yield other):
                answered = yield self._probe(0, max(2 * (time.monotonic() - began), _LEAST_ANSWER_SECONDS))
                return None if answered else Outpaced(other.address, steps)
        return None

    def _probe(self, steps: int, silence: float) -> "Tries":
        probe = copy.copy(self)
        probe._at, probe.silence = self._at + steps, silence
        return probe

    def probed(self, same_node: bool) -> None:
        """Takes a reply to HEALTH, while a lengthy call waits. It raises ConnectionError if the call's own node has long given none.

        A proxy passes over a node that is paused. But it may pass over a sound one too, so each try gets twice as long as the last.
        """
        self._strangers = 0 if same_node else self._strangers + 1
        if self._strangers >= self._strangers_borne:
            self._strangers, self._strangers_borne = 0, 2 * self._strangers_borne
            self.served()
            raise ConnectionError("only other nodes answer at its address")

    def failed(self, error: Exception) -> None:
        """Turns to the next node, or raises Unavailable."""
        nodes, now = self.nodes, time.monotonic()
        if self._hosts is not None:
            self._hosts.pop(self.address, None)
        if self._failing_since is None:
            self._failing_since = self._warned_at = now
            log.warning("capture node %s failed; trying again: %r", self.address, error)
        elif now - self._warned_at >= _SECONDS_BETWEEN_WARNINGS:
            self._warned_at = now
            log.warning("none of the capture nodes %s has served for %.0f s; still trying: %r", nodes.addresses, now - self._failing_since, error)
        if nodes.give_up_after is not None and now - self._failing_since >= nodes.give_up_after:
            raise Unavailable(f"no capture node can serve; {self.address}: {error!r}") from error
        if isinstance(error, TimeoutError):
            self.silence = min(2 * self.silence, _MAX_SILENCE_FACTOR * nodes.silence)
        self._at = nodes.preferred = self._at + (error.steps if isinstance(error, Outpaced) else 1)
        self.pause = self._backoff * random.uniform(0.5, 1)
        self._backoff = min(max(2 * self._backoff, 0.01), _MAX_PAUSE)


def keep_alive(stream: socket.socket) -> None:
    """Has the system break a connection that a firewall has forgotten, which a wait without a limit would never notice."""
    with suppress(OSError):  # It may be broken already.
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name, value in _KEEP_ALIVE.items():
            if hasattr(socket, name):
                stream.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


def failure(status: int, body: bytes) -> Exception:
    """Returns the error for a reply other than 200: a refusal, or a transient one."""
    final = status < 500 and status not in (http.client.REQUEST_TIMEOUT, http.client.TOO_MANY_REQUESTS)
    try:
        error = json.loads(body)["error"]
        return refusal(error) if final else http.client.HTTPException(error["message"])
    except UNREADABLE:  # It may be a proxy's.
        text = body[:200].decode(errors="replace")
        return Refused("unknown", text) if final else http.client.HTTPException(text)
