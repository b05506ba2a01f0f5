"""All that the blocking worker of a consumer group and the one for asyncio share, which is all but their I/O.

The program's side and the reporting side each replace only attributes of their own, so neither takes a lock.
"""

import os
import secrets
import time
from abc import ABC, abstractmethod
from dataclasses import dataclass
from typing import Any

import xxhash

from . import calls
from .calls import Call, Key, Query
from .errors import Refused
from .events import Change, Checkpoint, Event
from .nodes import Hosts, log

SLOTS = 64
REPORT_EVERY, LEASE = 0.25, 2.5
"""In seconds. A worker hands out nothing once its last report that was answered is LEASE old."""
POLL = 0.02
"""How often a worker that may read nothing looks whether that has changed."""
_MAX_ABSENCE = 300  # A program that takes longer over one event counts as hung, and loses its slots.


@dataclass(frozen=True, slots=True)
class Assignment:
    """The slots that a worker owns from here on. Its feed begins again after the last acknowledgement of each, whoever made that."""

    epoch: int
    """It is above that of every earlier assignment of any of these slots, so a destination can refuse the writes of a worker that has lost one."""
    slots: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class Standing:
    assignment: Assignment
    feed: Query
    asked_to_yield: bool
    until: float


class BaseWorker(ABC):
    """A subclass takes events from `_ready`. If there is none, it gives `_waiting` the next of its feed while `_may_read`, and otherwise waits."""

    def __init__(self, group: str, keys: Query, options: Query, if_new: str | None, parts: int, separator: Key) -> None:
        self.assignment = Assignment(0, ())
        """The last that the loop has been given."""
        self._group, self._path = group, calls.group_path(group)
        self._parts, self._separator = parts, separator.encode() if isinstance(separator, str) else separator
        self._report_query: Query = keys | {"worker": secrets.token_hex(16)} | ({} if if_new is None else {"if_new": if_new})
        if parts:
            self._report_query |= {"parts": str(parts), "separator_base64": calls.encode(separator)}
        self._feed_query = keys | options
        self._process = os.getpid()
        self._hosts: Hosts = {}  # A slow name server would otherwise use up each lease before its report is sent.
        self._waiting: Event | Refused | None = None  # A refusal waits for the lease too, since that of a former epoch's feed means nothing.
        self._checkpoint, self._amid, self._closed = 0, False, False
        self._left_at: float | None = time.monotonic()  # When the program was last given an event, unless it has come back.
        self._said = (0, 0, False)  # An epoch, the checkpoint that the program is done with, and whether it has yielded.
        self._standing = Standing(self.assignment, {}, False, 0)
        self._failure: Exception | None = None

    def slot_of(self, key: Key) -> int:
        """Returns the slot of a key, from 0 to 63."""
        key = key.encode() if isinstance(key, str) else key
        if self._parts and len(pieces := key.split(self._separator, self._parts)) > self._parts:
            key = key[: len(key) - len(pieces[-1])]
        return xxhash.xxh64_intdigest(key) % SLOTS

    def ack(self) -> None:
        """Says that the program is done with everything up to the last checkpoint that it has been given. It does not wait."""
        self._said = (self.assignment.epoch, self._checkpoint, self._said[2])

    @abstractmethod
    def _stop_reading(self) -> None: ...

    @abstractmethod
    def _hurry(self) -> None:
        """Has the next report sent at once."""

    def _ready(self) -> Event | Assignment | None:
        if self._failure is not None:
            raise self._failure
        if self._is_forked():
            raise RuntimeError("this worker has joined its group in another process: call join() after the fork, in the process that reads")
        standing = self._standing
        if standing.assignment.epoch != self.assignment.epoch:
            if self.assignment.slots and not self._said[2]:
                log.warning("the group has not heard from this worker for seconds, and has taken its slots; what it had not acknowledged is read again")
            self._stop_reading()
            self._waiting, self._checkpoint, self._amid = None, 0, False
            self.assignment, self._said = standing.assignment, (standing.assignment.epoch, 0, False)
            self._feed_query |= standing.feed
            return self.assignment
        if standing.asked_to_yield and not self._amid and not self._said[2]:
            self._stop_reading()
            self._waiting, self._said = None, (self._said[0], self._said[1], True)
            self._hurry()
        if self._waiting is None or not self._may_read():
            return None
        if isinstance(event := self._waiting, Refused):
            raise event
        self._waiting = None
        if isinstance(event, Checkpoint):
            self._checkpoint, self._amid = event.ts, False
        elif isinstance(event, Change):
            self._amid = True
        return event

    def _is_forked(self) -> bool:
        return os.getpid() != self._process

    def _may_read(self) -> bool:
        standing = self._standing
        return standing.assignment.epoch == self.assignment.epoch and bool(self.assignment.slots) and not self._said[2] and time.monotonic() < standing.until

    def _is_absent(self) -> bool:
        return (left_at := self._left_at) is not None and time.monotonic() - left_at > _MAX_ABSENCE

    def _report(self, leave: bool = False, deletions: int = 0) -> Call[Standing]:
        query, sent_at = dict(self._report_query), time.monotonic()
        epoch, (said_in, done, yielded) = self._standing.assignment.epoch, self._said
        query |= {"epoch": str(epoch), "leave": str(leave).lower(), "deletions": str(deletions)}
        if said_in == epoch:
            query |= {"done": str(done), "yield": str(yielded).lower()}

        def decode(reply: Any) -> Standing:
            if reply.get("new"):
                log.warning("group %r is new: it has acknowledged nothing yet, and starts from %s", self._group, reply["from"])
            feed: Query = {"from": reply["from"], "slots": reply["slots"], "snapshot": str(reply["snapshot"]).lower()}
            return Standing(Assignment(int(reply["epoch"]), tuple(reply["owns"])), feed, reply["yield"], sent_at + LEASE)

        return Call("POST", calls.with_query(self._path, query), decode, recount=lambda count: self._report(leave, count))
