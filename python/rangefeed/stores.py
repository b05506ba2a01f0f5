"""Takes the writer's requests to control and to the leader of each range, through whatever fails or moves."""

import bisect
import contextlib
import queue
import random
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from .background import start
from .channels import Channels, Unanswered, host_and_port
from .errors import Refused, Unavailable
from .owner import new_owner
from .wire import Field, Message, decode_key, encode_key, pack

_CONTROL_SECONDS = 3.0
"""Control answers within this, even amid an election."""
_STORE_SECONDS = 2.0
"""A request's first try gets this, and a second for each MiB. Each that runs out doubles it."""
_STALE_SECONDS = 1.0
"""A control node that names the same failing leader for this long may be cut off, so the next is asked."""
_ADVICE_SECONDS = 5.0
"""Control is asked again how to commit after this long."""
_MAX_PAUSE = 0.2
_LOGICAL_BITS = 18
_WITHOUT_EFFECT = "forbidden", "outcome_unknown"
"""A request that is refused with these has done nothing, whatever an earlier copy has."""

T = TypeVar("T")


def at_once(jobs: Sequence[Callable[[], T]]) -> Iterator[T]:
    """Runs each job in a thread, and yields the results as they come. A shared pool could starve a part that the others wait for."""
    if len(jobs) == 1:
        yield jobs[0]()
        return
    results: queue.SimpleQueue[tuple[T] | BaseException] = queue.SimpleQueue()
    for job in jobs:
        start(job, results)
    for _ in jobs:
        if isinstance(result := results.get(), BaseException):
            raise result
        yield result[0]


class Patience:
    """Paces the tries of one step."""

    def __init__(self, seconds: float) -> None:
        self._seconds, self._until, self._pause = seconds, time.monotonic() + seconds, 0.005
        self.lost = False
        """A request to a store has had no answer, and so may have taken effect."""

    def end(self) -> None:
        """Allows no more tries. Any thread may call it."""
        self._until = float("-inf")

    def left(self) -> float:
        return self._until - time.monotonic()

    def wait(self, why: str) -> None:
        """Sleeps before the next try, or raises Unavailable."""
        if time.monotonic() >= self._until:
            raise Unavailable(f"gave up after {self._seconds:g} s: {why}")
        time.sleep(self._pause * random.uniform(0.5, 1))
        self._pause = min(2 * self._pause, _MAX_PAUSE)


@dataclass(frozen=True)
class Place:
    """One version of a range, and its leader. A store serves a request only if its range still has that version."""

    start: bytes
    end: bytes
    """It is empty for the last range."""
    context: bytes
    address: str
    source: int = 0
    """The index of the control node that named it."""

    def reaches(self, key: bytes) -> bool:
        return not self.end or key < self.end


class Stores:
    def __init__(self, control: Sequence[str], certs: str | Path | None) -> None:
        if isinstance(control, str) or not control:
            raise ValueError("give a list with the address of at least one control node")
        self._control = list(control)
        for address in control:
            host_and_port(address)
        directory = None if certs is None else Path(certs)
        self._channels = Channels(directory)
        # Sorted, and without overlaps. It is only ever replaced, so it needs no lock that a signal or a fork could leave held.
        self._places: list[Place] = []
        self._preferred = 0
        self._sequenced, self._advice_due = False, float("-inf")
        self._cluster = 0  # That of the first answer. Nodes of any other refuse us.
        self._owner = new_owner(directory)

    def close(self) -> None:
        self._channels.close()

    def timestamp(self, patience: Patience, count: int = 1) -> int:
        """Returns the first of some consecutive timestamps."""
        last = self._ask_control("Tso", [(2, count)], 3, patience).message(3)
        return (last.number(1) << _LOGICAL_BITS | last.number(2)) - count + 1

    def sequenced(self) -> bool:
        """Says whether the cluster asks for sequenced commits. Both protocols are always right, so an old answer will do."""
        if time.monotonic() >= self._advice_due:
            with contextlib.suppress(Unanswered, Refused, Unavailable):  # Earlier builds do not have this call.
                reply = self._send(self._control[self._preferred], "/pdpb.PD/LoadGlobalConfig", b"", _CONTROL_SECONDS)
                self._sequenced = any((item.text(1), item.text(2)) == ("commit", "sequenced") for item in reply.messages(1))
            self._advice_due = time.monotonic() + _ADVICE_SECONDS
        return self._sequenced

    def by_range(self, keys: list[bytes], patience: Patience) -> Iterator[list[bytes]]:
        """Cuts sorted keys at the boundaries of ranges, as they were last known."""
        first = 0
        while first < len(keys):
            bound = self._locate(keys[first], patience).end
            end = bisect.bisect_left(keys, bound, first + 1) if bound else len(keys)
            yield keys[first:end]
            first = end

    def call(
        self, method: str, key: bytes, fields: Callable[[Place], Iterable[Field]], patience: Patience, passing: Iterable[int] = ()
    ) -> tuple[Place, Message]:
        """Repeats a request until the leader of key's range answers it. The store asks about the transactions in `passing`."""
        seconds, failed, since = _STORE_SECONDS, None, 0.0
        while True:
            place = self._locate(key, patience)
            request = pack([(1, place.context + pack((13, txn) for txn in passing)), *fields(place)])
            try:
                reply = self._send(place.address, "/tikvpb.Tikv/" + method, request, seconds + len(request) / (1 << 20))
                if not reply.has(1):
                    return place, reply
                why = f"{place.address}: {reply.message(1).message(6).text(1) or reply.message(1).text(1)}"
            except (Refused, Unavailable) as failure:
                patience.lost |= not isinstance(failure, Refused) or failure.code not in _WITHOUT_EFFECT
                raise
            except Unanswered as failure:
                patience.lost = True
                why, seconds = str(failure), seconds * (2 if failure.late else 1)
            self._places = [other for other in self._places if other is not place]
            if place != failed:
                failed, since = place, time.monotonic()
            elif time.monotonic() > since + _STALE_SECONDS:
                self._preferred = (place.source + 1) % len(self._control)
            patience.wait(why)

    def _locate(self, key: bytes, patience: Patience) -> Place:
        places = self._places
        at = bisect.bisect_right(places, key, key=lambda place: place.start)
        if at > 0 and places[at - 1].reaches(key):
            return places[at - 1]
        found = self._ask_control("GetRegion", [(2, encode_key(key))], 2, patience)
        region, source = found.message(2), self._preferred
        store = self._ask_control("GetStore", [(2, found.message(3).number(2))], 2, patience).message(2)
        context = pack([(1, region.number(1)), (2, region.string(4)), (3, found.string(3)), *self._owner, (35, self._cluster)])
        place = Place(decode_key(region.string(2)), decode_key(region.string(3)), context, store.text(2), source)
        places = [other for other in self._places if not (other.reaches(place.start) and place.reaches(other.start))]
        bisect.insort(places, place, key=lambda place: place.start)
        self._places = places
        return place

    def _ask_control(self, method: str, fields: list[Field], wanted: int, patience: Patience) -> Message:
        """Goes round the nodes until a reply has the wanted field. A node that is cut off gives no timestamps, and so is left."""
        while True:
            at = self._preferred
            request = pack([(1, pack([(1, self._cluster)])), *fields])
            try:
                reply = self._send(self._control[at], "/pdpb.PD/" + method, request, _CONTROL_SECONDS)
                cluster = reply.message(1).number(1)
                self._cluster = self._cluster or cluster
                if reply.has(wanted) and cluster == self._cluster:
                    return reply
                why = f"{self._control[at]} has no answer to {method} yet"
            except Unanswered as failure:
                why = str(failure)
            self._preferred = (at + 1) % len(self._control)
            patience.wait(why)

    def _send(self, address: str, method: str, request: bytes, seconds: float) -> Message:
        return Message(self._channels.call(address, method, request, seconds))
