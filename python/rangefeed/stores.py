"""Takes the writer's requests to control and to the leader of each range, through whatever fails or moves."""

import bisect
import contextlib
import operator
import queue
import random
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from .background import start
from .channels import Channels, Unanswered, host_and_port
from .errors import Refused, Unavailable
from .lines import ANSWERED, BATCH_GET, COMMITTED, FORGOTTEN, GET, MAX_REQUEST_BYTES, NO_CALL, PART, UNKNOWN, Lines, Reply, Ticket
from .owner import new_owner
from .stamps import Stamps
from .wire import Field, Message, decode_key, encode_key, pack

if TYPE_CHECKING:
    from .part import Part

_READS = {"KvGet": GET, "KvBatchGet": BATCH_GET}
"""These go by the commit call, which is cheaper. A scan's pages would hold up the commits behind them."""
_START = operator.attrgetter("start")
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
        self._channels, self._lines, self._stamps = Channels(directory), Lines(directory), Stamps()
        # Sorted, and without overlaps. It is only ever replaced, so it needs no lock that a signal or a fork could leave held.
        self._places: list[Place] = []
        self._preferred = 0
        self._sequenced, self._advice_due = False, float("-inf")
        self._cluster = 0  # That of the first answer. Nodes of any other refuse us.
        self._owner = new_owner(directory)

    def close(self) -> None:
        self._channels.close()
        self._lines.close()

    def timestamp(self, patience: Patience, count: int = 1, *, admitted: bool = False) -> int:
        """Returns the first of some consecutive timestamps. For those that are `admitted` to begin a commit, it may raise Overloaded."""
        return self._stamps.take(self._ask_oracle, count, patience.left(), admitted=admitted)

    async def _ask_oracle(self, count: int) -> int:
        at, until = self._preferred, time.monotonic() + _CONTROL_SECONDS
        try:
            reply = await self._channels.call_on_loop(self._control[at], "/pdpb.PD/Tso", self._for_control([(2, count)]), until)
            last = self._checked(at, "Tso", Message(reply), 3).message(3)
        except Unanswered:
            self._preferred = (at + 1) % len(self._control)
            raise
        return (last.number(1) << _LOGICAL_BITS | last.number(2)) - count + 1

    def sequenced(self) -> bool:
        """Says whether the cluster asks for sequenced commits. Both protocols are always right, so an old answer will do."""
        if time.monotonic() >= self._advice_due:
            with contextlib.suppress(Unanswered, Refused, Unavailable):  # Earlier builds do not have this call.
                reply = self._send(self._control[self._preferred], "/pdpb.PD/LoadGlobalConfig", b"", _CONTROL_SECONDS)
                self._sequenced = any((item.text(1), item.text(2)) == ("commit", "sequenced") for item in reply.messages(1))
            self._advice_due = time.monotonic() + _ADVICE_SECONDS
        return self._sequenced

    def by_range(self, keys: list[bytes], patience: Patience) -> Iterator[tuple[Place, list[bytes]]]:
        """Cuts sorted keys at the boundaries of ranges, as they were last known."""
        first = 0
        while first < len(keys):
            place = self._locate(keys[first], patience)
            end = bisect.bisect_left(keys, place.end, first + 1) if place.end else len(keys)
            yield place, keys[first:end]
            first = end

    def call(
        self, method: str, key: bytes, fields: Callable[[Place], Iterable[Field]], patience: Patience, passing: Iterable[int] = ()
    ) -> tuple[Place, Message]:
        """Repeats a request until the leader of key's range answers it. The store asks about the transactions in `passing`."""

        def once(place: Place, seconds: float) -> Message:
            request = pack([(1, place.context + pack((13, txn) for txn in passing)), *fields(place)])
            seconds += len(request) / (1 << 20)
            if method in _READS and len(request) <= MAX_REQUEST_BYTES and (tickets := self.post([(place, _READS[method], request)])):
                if reply := _message_of(tickets[0].result(seconds)):
                    return reply
            return self._send(place.address, "/tikvpb.Tikv/" + method, request, seconds)

        return self._repeat(key, once, patience)

    def post(self, requests: Sequence[tuple[Place, int, bytes]], shared: "queue.SimpleQueue[Reply | Unanswered] | None" = None) -> list[Ticket]:
        """Sends requests by the commit call, without waiting. It sends none if one of their stores lacks that."""
        if not all(self._lines.offered_by(place.address) for place, _, _ in requests):
            return []
        tickets = [Ticket(place.address, kind, body, shared) for place, kind, body in requests]
        self._lines.send(tickets)
        return tickets

    def call_part(self, part: "Part", patience: Patience, sent: tuple[Place, Ticket] | None) -> Message:
        """Is call() for a part, whose first copy may have been `sent` already."""
        first = [sent[1]] if sent else []

        def once(place: Place, seconds: float) -> Message:
            if not first:
                part.fit(place)
            seconds += part.size / (1 << 20)
            tickets = [first.pop()] if first else self.post([(place, PART, part.body(place))])
            if tickets and (reply := _message_of(tickets[0].result(seconds))):
                return reply
            return self._send(place.address, "/tikvpb.Tikv/KvPrewrite", pack([(1, place.context), *part.fields()]), seconds)

        return self._repeat(part.anchor, once, patience, sent[0] if sent else None)[1]

    def _repeat(self, key: bytes, once: Callable[[Place, float], Message], patience: Patience, first: Place | None = None) -> tuple[Place, Message]:
        seconds, failed, since = _STORE_SECONDS, None, 0.0
        while True:
            place, first = first or self._locate(key, patience), None
            try:
                reply = once(place, seconds)
                if not reply.has(1):
                    return place, reply
                why = f"{place.address}: {reply.message(1).message(6).text(1) or reply.message(1).text(1)}"
            except (Refused, Unavailable) as failure:
                patience.lost |= not isinstance(failure, Refused) or failure.code not in _WITHOUT_EFFECT
                raise
            except Unanswered as failure:
                patience.lost = True
                why = str(failure)
                if failure.late:
                    seconds *= 2
                    self._forget_store_of(place)
            self._places = [other for other in self._places if other is not place]
            if place != failed:
                failed, since = place, time.monotonic()
            elif time.monotonic() > since + _STALE_SECONDS:
                self._preferred = (place.source + 1) % len(self._control)
            patience.wait(why)

    def _forget_store_of(self, silent: Place) -> None:
        """Spares the store's other ranges a wait each. The requests that were waiting beside this one then forget nothing more."""
        if any(place is silent for place in self._places):
            self._places = [place for place in self._places if place.address != silent.address]

    def _locate(self, key: bytes, patience: Patience) -> Place:
        places = self._places
        at = bisect.bisect_right(places, key, key=_START)
        if at > 0 and places[at - 1].reaches(key):
            return places[at - 1]
        found = self._ask_control("GetRegion", [(2, encode_key(key))], 2, patience)
        region, source = found.message(2), self._preferred
        store = self._ask_control("GetStore", [(2, found.message(3).number(2))], 2, patience).message(2)
        context = pack([(1, region.number(1)), (2, region.string(4)), (3, found.string(3)), *self._owner, (35, self._cluster)])
        place = Place(decode_key(region.string(2)), decode_key(region.string(3)), context, store.text(2), source)
        places = [other for other in self._places if not (other.reaches(place.start) and place.reaches(other.start))]
        bisect.insort(places, place, key=_START)
        self._places = places
        return place

    def _ask_control(self, method: str, fields: list[Field], wanted: int, patience: Patience) -> Message:
        """Goes round the nodes until a reply has the wanted field. A node that is cut off gives no timestamps, and so is left."""
        while True:
            at = self._preferred
            try:
                return self._checked(at, method, self._send(self._control[at], "/pdpb.PD/" + method, self._for_control(fields), _CONTROL_SECONDS), wanted)
            except Unanswered as failure:
                why = str(failure)
            self._preferred = (at + 1) % len(self._control)
            patience.wait(why)

    def _for_control(self, fields: list[Field]) -> bytes:
        return pack([(1, pack([(1, self._cluster)])), *fields])

    def _checked(self, at: int, method: str, reply: Message, wanted: int) -> Message:
        cluster = reply.message(1).number(1)
        self._cluster = self._cluster or cluster
        if not reply.has(wanted) or cluster != self._cluster:
            raise Unanswered(f"{self._control[at]} has no answer to {method} yet", late=False)
        return reply

    def _send(self, address: str, method: str, request: bytes, seconds: float) -> Message:
        return Message(self._channels.call(address, method, request, seconds))


def _message_of(reply: Reply) -> Message | None:
    """Returns TiKV's response with its outcome, or None if the request was not sent since its store lacks the commit call."""
    outcome, body = reply
    if outcome == NO_CALL:
        return None
    if outcome == UNKNOWN or outcome > ANSWERED:
        raise Unanswered("the store does not know the outcome yet", late=False)
    message = Message(pack([(4, int.from_bytes(body, "big"))]) if outcome == COMMITTED else body)
    if outcome == FORGOTTEN:
        raise Refused("outcome_unknown", message.message(1).text(1))
    message.outcome = outcome
    return message
