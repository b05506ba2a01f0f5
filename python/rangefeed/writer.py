"""Read and write the store in transactions, at snapshot isolation. It needs the extra `rangefeed[writer]`.

The numbers of fields are those of TiKV's kvrpcpb.proto.
"""

import contextlib
import functools
import heapq
import inspect
import os
import threading
import time
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

from .errors import Error, Overloaded, Refused, Unavailable
from .losers import Losers, Turn
from .one_call import BLIND, OneCall
from .outcomes import COMMIT_TS_EXPIRED, LOCKED, RETRYABLE, Aborted, Unknown, aborted_by, describe, refused_with
from .stamps import is_shed
from .stores import Patience, Place, Stores, at_once
from .window import Window
from .wire import Field, Message, mutation

__all__ = ["Aborted", "Database", "Snapshot", "Transaction", "Unknown"]

_PAGE_ROWS, _PAGE_BYTES = 256, 1 << 20
_RANGES_READ_AT_ONCE = 16
_BATCH_BYTES = 256 << 10
_KEY_OVERHEAD_BYTES = 32
_LIFE_SECONDS = 10
"""How long a transaction's locks outlive its last word."""
_HEARTBEAT_SECONDS = 1
_TIDYING_SECONDS = 2
"""How long to try to end locks. The stores end whatever is left."""
_SHED_SECONDS = 0.5
"""A two-phase commit that was shed is refused after this long, so that its program does not come straight back."""

_Key = TypeVar("_Key", bound=bytes | str)


def _bytes(value: bytes | str) -> bytes:
    if not isinstance(value, bytes | str):
        raise TypeError(f"keys and values are bytes or str, not {type(value).__name__}")
    return value.encode() if isinstance(value, str) else value


def _read_errors(field: int, reply: Message) -> list[Message]:
    """Returns the errors of a reply with rows. `field` has that of the whole reply."""
    return reply.messages(field) + [pair.message(1) for pair in reply.messages(2) if pair.has(1)]


class _Pages:
    """Sizes the requests of one long read."""

    def __init__(self) -> None:
        self.asked = self._limit = _PAGE_ROWS

    def take(self) -> int:
        """Each try asks for fewer rows, since the last may have been too large for a reply or for the link."""
        self.asked, self._limit = self._limit, max(self._limit // 8, 1)
        return self.asked

    def read(self, request: Callable[[], tuple[Place, Message]]) -> tuple[Place, list[tuple[bytes, bytes]]]:
        """Returns the next page. The request calls take() for each of its tries."""
        while True:
            self.asked = self._limit
            try:
                place, reply = request()
                break
            except Refused:
                if self.asked == self._limit:  # It is down to one row, or control has refused.
                    raise
        rows = [(pair.string(2), pair.string(3)) for pair in reply.messages(2)]
        row_bytes = 1 + sum(len(key) + len(value) for key, value in rows) // max(len(rows), 1)
        self._limit = min(1 + _PAGE_BYTES // row_bytes, _PAGE_ROWS)
        return place, rows


class Database:
    """A cluster's stores, found through its control nodes. Threads may share it, but not a transaction.

    `certs` is a directory from `rangefeed cert`. Each request is tried for `give_up_after` seconds.
    """

    def __init__(self, control: Sequence[str], *, certs: str | Path | None = None, give_up_after: float = 30) -> None:
        self._stores = Stores(control, certs)
        self._seconds = give_up_after
        self._window, self._losers = Window(give_up_after), Losers()

    def now(self) -> int:
        """Returns a timestamp above that of every commit that has returned."""
        return self._stores.timestamp(Patience(self._seconds))

    def begin(self) -> "Transaction":
        turn, began = self._losers.await_turn_if_lost(self._seconds), time.monotonic()

        def ended(written: Container[bytes], outcome: int | Aborted) -> None:
            self._losers.note(outcome._lost_on if isinstance(outcome, Aborted) else b"", began)
            if turn:
                turn.end(written)

        # Nothing says when a transaction is abandoned, so it has a place only for this step, and another for its commit.
        place = self._window.enter()
        try:
            txn = self._begin(blind=False, admitted=False)  # It may only read.
        finally:
            place.leave()
        txn._ended, txn._window = ended, self._window
        return txn

    def update(self, work: Callable[["Transaction"], object]) -> int:
        """Calls `work` with a new transaction, commits that, and returns the commit timestamp.

        After a conflict, or any other retryable abort, it begins again for up to `give_up_after` seconds.
        So `work` must have no effect outside the transaction. It raises what `work` or commit() does.
        """
        return self._retry(work, blind=False)

    def write(self, writes: Mapping[_Key, bytes | str | None]) -> int:
        """Commits writes that depend on no read, and so have no conflicts. A value of None is a delete."""

        def work(txn: Transaction) -> None:
            for key, value in writes.items():
                txn.delete(key) if value is None else txn.put(key, value)

        return self._retry(work, blind=True)

    def batch_get(self, keys: Iterable[_Key]) -> dict[_Key, bytes]:
        """Returns the present values of those keys that have one, all as of one timestamp."""
        return self.snapshot().batch_get(keys)

    def _begin(self, *, blind: bool, admitted: bool) -> "Transaction":
        # The second timestamp names a sequenced commit, which leaves the first for a two-phase one if that fails.
        ts = self._stores.timestamp(Patience(self._seconds), 2, admitted=admitted)
        return Transaction(self._stores, ts, self._seconds, spare=ts + 1, blind=blind)

    def _attempt(self, work: Callable[["Transaction"], object], turn: Turn | None, *, blind: bool, again: bool) -> int | Aborted:
        place, txn, succeeded = self._window.enter(ahead=again), None, None
        try:
            try:
                txn = self._begin(blind=blind, admitted=True)
            except Overloaded:
                raise
            except Unavailable as failure:
                raise aborted_by(failure) from failure
            outcome = _attempt(work, txn)
            succeeded = _success_of(outcome)
            return outcome
        except (Overloaded, Unknown):
            succeeded = False
            raise
        finally:
            place.leave(succeeded)
            if turn and txn:
                turn.end(txn._writes)

    def _retry(self, work: Callable[["Transaction"], object], *, blind: bool) -> int:
        patience = Patience(self._seconds)
        outcome = self._attempt(work, None, blind=blind, again=False)
        while isinstance(outcome, Aborted):
            if not outcome.retryable:
                raise outcome
            try:
                patience.wait(str(outcome))
            except Unavailable as failure:
                raise aborted_by(failure) from outcome
            turn = self._losers.await_turn(outcome._lost_on, patience.left()) if outcome._lost_on else None
            outcome = self._attempt(work, turn, blind=blind, again=True)
        return outcome

    def snapshot(self, ts: int | None = None) -> "Snapshot":
        return Snapshot(self._stores, self.now() if ts is None else ts, self._seconds)

    def close(self) -> None:
        self._stores.close()

    def __enter__(self) -> "Database":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _success_of(outcome: int | Aborted) -> bool | None:
    """Returns what an outcome tells a window. A conflict says nothing about the load."""
    return True if isinstance(outcome, int) else False if outcome.retryable and not outcome._lost_on else None


def _attempt(work: Callable[["Transaction"], object], txn: "Transaction") -> int | Aborted:
    if inspect.iscoroutine(result := work(txn)):
        result.close()
        raise TypeError("update() cannot await: give it a plain function, and call it through asyncio.to_thread")
    if inspect.isgenerator(result) or inspect.isasyncgen(result):
        raise TypeError("update() does not run a generator, whose writes would be lost: give it a plain function with a loop")
    try:
        return txn.commit()
    except Aborted as abort:
        return abort


class Snapshot:
    """Reads exactly the commits at or below `ts`, or raises Refused or Unavailable."""

    def __init__(self, stores: Stores, ts: int, seconds: float) -> None:
        if not 0 <= ts < (1 << 64) - 1:
            raise ValueError(f"{ts} is not a timestamp")
        self.ts = ts
        self._stores, self._seconds = stores, seconds
        self._writes: dict[bytes, bytes | None] = {}

    def get(self, key: bytes | str) -> bytes | None:
        """Returns None if the key has no value. An empty value is one."""
        raw = _bytes(key)
        if raw in self._writes:
            return self._writes[raw]
        _, reply = self._read("KvGet", raw, lambda _: [(2, raw), (3, self.ts)], lambda reply: reply.messages(2))
        return None if reply.number(4) else reply.string(3)

    def batch_get(self, keys: Iterable[_Key]) -> dict[_Key, bytes]:
        """Returns the values of those keys that have one, under the keys as they were given. It asks several ranges at once."""
        if isinstance(keys, bytes | str):
            raise TypeError("batch_get takes a list of keys, not one key")
        raw = {key: _bytes(key) for key in keys}
        groups = [group for _, group in self._stores.by_range(sorted({key for key in raw.values() if key not in self._writes}), Patience(self._seconds))]
        stored: dict[bytes, bytes] = {}
        for first in range(0, len(groups), _RANGES_READ_AT_ONCE):
            for rows in at_once([functools.partial(self._get_all, group) for group in groups[first : first + _RANGES_READ_AT_ONCE]]):
                stored.update(rows)
        return {given: value for given, key in raw.items() if (value := self._writes.get(key, stored.get(key))) is not None}

    def _get_all(self, keys: list[bytes]) -> list[tuple[bytes, bytes]]:
        pages, done, end = _Pages(), 0, 0
        rows: list[tuple[bytes, bytes]] = []

        def fields(place: Place) -> list[Field]:
            nonlocal end
            end = done + _batch_end(keys[done : done + pages.take()], 0, place, len)
            return [*((2, key) for key in keys[done:end]), (3, self.ts)]

        while done < len(keys):
            rows += pages.read(lambda: self._read("KvBatchGet", keys[done], fields, functools.partial(_read_errors, 5)))[1]
            done = end
        return rows

    def scan(self, prefix: bytes | str = b"", *, start: bytes | str = b"", end: bytes | str = b"") -> Iterator[tuple[bytes, bytes]]:
        """Yields keys and values in order: those with a prefix, from `start`, and below `end` unless that is empty.

        The rest of a scan shows what its loop writes, except for keys that the loop adds.
        """
        prefix = _bytes(prefix)
        stem = prefix.rstrip(b"\xff")
        past_prefix = stem and stem[:-1] + bytes([stem[-1] + 1])
        low, high = max(prefix, _bytes(start)), min(filter(None, (past_prefix, _bytes(end))), default=b"")
        own = {key for key in self._writes if low <= key and (not high or key < high)}
        stored = (row for row in self._scan_stores(low, high) if row[0] not in own)
        rows = heapq.merge(stored, ((key, b"") for key in sorted(own)))
        return ((key, value) for key, earlier in rows if (value := self._writes.get(key, earlier)) is not None)

    def _scan_stores(self, start: bytes, end: bytes) -> Iterator[tuple[bytes, bytes]]:
        pages = _Pages()

        def fields(_: Place) -> list[Field]:
            return [(2, start), (3, pages.take()), (4, self.ts), (7, end)]

        while not end or start < end:
            place, rows = pages.read(lambda: self._read("KvScan", start, fields, functools.partial(_read_errors, 3)))
            yield from rows
            # The store has checked this very version of the range, so a short page ends where that does.
            start = rows[-1][0] + b"\0" if len(rows) == pages.asked else place.end
            if not start:
                return

    def _read(
        self, method: str, key: bytes, fields: Callable[[Place], list[Field]], errors: Callable[[Message], list[Message]]
    ) -> tuple[Place, Message]:
        """Names each lock that it meets in its next try. The store then asks that lock's primary whether the read may pass."""
        patience, met = Patience(self._seconds), set[int]()
        while True:
            place, reply = self._stores.call(method, key, fields, patience, met)
            found = errors(reply)
            if not found:
                return place, reply
            for error in found:
                if not error.has(LOCKED):
                    raise Refused("bad_request", describe(error))
                met.add(error.message(LOCKED).number(2))
            patience.wait(describe(found[0]))


class Transaction(Snapshot):
    """Keeps its writes until commit(), and reads them back. To give one up before then, drop it."""

    def __init__(self, stores: Stores, ts: int, seconds: float, *, spare: int = 0, blind: bool = False) -> None:
        super().__init__(stores, ts, seconds)
        self._one_call = OneCall(stores, self._writes, BLIND if blind else ts, spare, seconds)
        self._began = self._spoke = time.monotonic()
        self._keys: list[bytes] | None = None  # Sorted, once commit() has been called. The first is the primary.
        self._sent = 0  # So many of them may have two-phase locks.
        self._commit_ts = 0  # Once it is set, all keys were locked, and a commit may have been sent.
        self._outcome: int | Aborted | None = None
        self._lock = threading.RLock()  # A call that its caller has given up, as asyncio does at a deadline, runs on in its thread.
        self._committing, self._process = False, os.getpid()
        self._ended: Callable[[Container[bytes], int | Aborted], None] = lambda written, outcome: None
        self._window: Window | None = None  # That in which its commit needs a place.

    def _turn(self) -> "threading.RLock":
        if os.getpid() != self._process:  # Two processes would send different writes under one name, and be told of one commit.
            raise Error("this transaction was begun before a fork, and only that process can write to it or commit it: begin another")
        return self._lock

    def put(self, key: bytes | str, value: bytes | str) -> None:
        self._write(key, _bytes(value))

    def delete(self, key: bytes | str) -> None:
        self._write(key, None)

    def _write(self, key: bytes | str, value: bytes | None) -> None:
        with self._turn():
            if self._keys is not None:
                raise Error("commit() has been called, so this transaction takes no more writes: begin another")
            self._writes[_bytes(key)] = value

    def commit(self) -> int:
        """Returns the commit timestamp, or raises Aborted or Unknown. It is safe to call again, whatever has happened.

        A call waits for any that is still running. A transaction without writes returns the timestamp of its reads.
        """
        with self._turn():
            nested = self._committing
            try:
                self._committing = True
                if nested:
                    raise Unknown(f"a signal's handler has interrupted the commit of transaction {self.ts}: call it again afterwards")
                return self._commit()
            except Unknown as unknown:
                unknown.transaction = self
                raise
            finally:
                self._committing = nested

    def _commit(self) -> int:
        if self._keys is None:
            self._keys = sorted(self._writes)
        if self._outcome is None:
            try:
                self._outcome = self._send_in_turn(self._keys) if self._keys else self.ts
            except Aborted as abort:
                self._outcome = abort
            self._tidy(self._keys)
            self._ended(self._writes, self._outcome)
        if isinstance(self._outcome, Aborted):
            raise self._outcome
        return self._outcome

    def _send_in_turn(self, keys: list[bytes]) -> int:
        if self._window is None or self._sent or self._one_call.in_doubt:
            return self._send(keys)
        try:
            place = self._window.enter(ahead=True)
        except Overloaded as refusal:
            raise aborted_by(refusal) from refusal
        succeeded: bool | None = False
        try:
            ts = self._send(keys)
            succeeded = True
            return ts
        except Aborted as abort:
            succeeded = _success_of(abort)
            raise
        finally:
            place.leave(succeeded)

    def _send(self, keys: list[bytes]) -> int:
        """Commits as the cluster says, unless an earlier call has left one protocol unfinished."""
        if not self._sent and (self._one_call.in_doubt or self._stores.sequenced()):
            if (ts := self._one_call.commit(keys)) is not None:
                return ts
        if not self._commit_ts:
            self._prepare(keys)
        return self._decide(keys[0])

    def _prepare(self, keys: list[bytes]) -> None:
        """Locks the keys. No commit has been sent, so any failure is an abort."""
        if is_shed(self.ts):
            time.sleep(min(_SHED_SECONDS, max(self._seconds, 0)))
            raise aborted_by(Overloaded())
        try:
            done = 0
            while done < len(keys):
                done = self._lock_batch(keys, done)
            self._commit_ts = self._stores.timestamp(Patience(self._seconds))
        except (Refused, Unavailable) as failure:
            raise aborted_by(failure) from failure

    def _lock_batch(self, keys: list[bytes], first: int) -> int:
        def size(key: bytes) -> int:
            return len(key) + len(self._writes[key] or b"") + len(keys[0])

        def fields(place: Place) -> Iterator[Field]:
            end = _batch_end(keys, first, place, size)
            self._sent = max(self._sent, end)
            yield from ((2, mutation(key, self._writes[key])) for key in keys[first:end])
            # A min_commit_ts above the start says that we repeat a commit that came too late, and end the primary first.
            yield 3, keys[0]
            yield from [(4, self.ts), (5, self._ttl_millis()), (10, self.ts + 1)]

        patience = Patience(self._seconds)
        while True:
            if first == 0:
                self._spoke = time.monotonic()
            else:
                self._keep_alive(keys[0], patience)
            place, reply = self._stores.call("KvPrewrite", keys[first], fields, patience)
            errors = reply.messages(2)
            if not errors:
                return _batch_end(keys, first, place, size)
            for error in errors:
                # It waits only for an older transaction, so that two never wait for each other.
                if not error.has(LOCKED) or error.message(LOCKED).number(2) > self.ts:
                    raise refused_with(error)
            patience.wait(describe(errors[0]))

    def _keep_alive(self, primary: bytes, patience: Patience) -> None:
        if time.monotonic() > self._spoke + _HEARTBEAT_SECONDS:
            self._spoke = time.monotonic()
            self._stores.call("KvTxnHeartBeat", primary, lambda _: [(2, primary), (3, self.ts), (4, self._ttl_millis())], patience)

    def _ttl_millis(self) -> int:
        return int(1000 * (time.monotonic() - self._began + _LIFE_SECONDS))

    def _decide(self, primary: bytes) -> int:
        """Commits the primary. It raises Aborted only on a store's proof."""
        patience = Patience(self._seconds)

        def fields(_: Place) -> list[Field]:
            return [(2, self.ts), (3, primary), (4, self._commit_ts)]

        try:
            while True:
                _, reply = self._stores.call("KvCommit", primary, fields, patience)
                if not reply.has(2):
                    return self._commit_ts
                error = reply.message(2)
                if not error.has(COMMIT_TS_EXPIRED):
                    break
                # Only this answer allows another timestamp, since no copy of an earlier try can succeed after it.
                patience.wait("each commit timestamp has reached the store too late")
                self._commit_ts = self._stores.timestamp(patience)
            if not error.has(RETRYABLE) and not self._roll_back(primary, patience):
                raise Unknown(describe(error))
        except (Refused, Unavailable) as failure:
            raise Unknown(f"transaction {self.ts} may have committed at {self._commit_ts}: {failure}") from failure
        raise Aborted(describe(error))

    def _roll_back(self, primary: bytes, patience: Patience) -> bool:
        _, reply = self._stores.call("KvBatchRollback", primary, lambda _: [(2, self.ts), (3, primary)], patience)
        return not reply.has(2)

    def _tidy(self, keys: list[bytes]) -> None:
        """Ends the secondaries as the primary has ended, which spares others a wait."""
        keys, committed = keys[: self._sent], not isinstance(self._outcome, Aborted)
        method, ending = ("KvCommit", [(4, self._commit_ts)]) if committed else ("KvBatchRollback", [])
        done = 1

        def fields(place: Place) -> list[Field]:
            return [(2, self.ts), *((3, key) for key in keys[done : _batch_end(keys, done, place, len)]), *ending]

        with contextlib.suppress(Refused, Unavailable):
            if keys and (committed or self._roll_back(keys[0], Patience(_TIDYING_SECONDS))):
                while done < len(keys):
                    place, _ = self._stores.call(method, keys[done], fields, Patience(_TIDYING_SECONDS))
                    done = _batch_end(keys, done, place, len)


def _batch_end(keys: list[bytes], first: int, place: Place, size: Callable[[bytes], int]) -> int:
    """Returns where the batch ends that begins at `first`, and is for one range."""
    end, total = first + 1, size(keys[first])
    while end < len(keys) and place.reaches(keys[end]):
        total += size(keys[end]) + _KEY_OVERHEAD_BYTES
        if total > _BATCH_BYTES:
            break
        end += 1
    return end
