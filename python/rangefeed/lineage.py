"""Turns successive connections, each resumed from the last checkpoint, into one feed.

It does no I/O. Digests are checked over what is handed out rather than over what
arrives, so they also vouch for the dropping of duplicates.
"""

import heapq
from dataclasses import replace

from .errors import BrokenFeed, HistoryDiverged
from .events import Change, Checkpoint, Event, Progress, Row
from .place import Place

_MASK = 2**64 - 1


class Lineage:
    def __init__(self, place: Place) -> None:
        """Drops what the program has had already, as it does after a reconnect."""
        self.resume = place.checkpoint
        """The last checkpoint received."""
        self.history = place.history
        """That of `resume`."""
        self.in_snapshot = place.in_snapshot
        self.roll = replace(place.roll)
        self.after = place.key
        """The last row handed out."""
        self.early: list[tuple[int, int]] = list(place.early)
        """In key order, a heap of the timestamps and digests of changes above `resume`."""
        self.lost_ranges = False
        """Whether the connection may not repeat all that was handed out, because of a loss that has been accepted."""
        self._key_order = place.key_order
        self._repeats: set[tuple[int, int]] = set()  # Of `early`, those that this connection has yet to repeat.
        self._last = (place.ts, place.key) if place.count else (self.resume, b"")  # In commit order, the last change handed out,
        self._repeating = False  # and whether this connection has yet to get past it.
        self._handed = [place.count, place.digest]  # The count and digest of changes since the last checkpoint handed out,
        self._promised = [0, 0]  # and of the checkpoints received since.
        self._carried = [0, 0]  # What `_handed` was when this connection began,
        self._repeated = [0, 0]  # and what the feed has had of that since.
        if place.count or place.early:
            self.reconnected()

    def reconnected(self) -> None:
        self._repeating = True
        self._repeats = set(self.early)
        self._carried, self._repeated = list(self._handed), list(self._promised)

    def resume_after(self) -> tuple[int, bytes] | None:
        """Returns the last change above the checkpoint, which a node need not send again."""
        return None if self._key_order or self.in_snapshot or self.roll.active or not self._handed[0] else self._last

    def skipped(self, count: int, digest: int) -> None:
        """Takes the sum of some changes that the node has not sent again."""
        _add(self._repeated, count, digest)

    def accept(self, event: Event) -> Event | None:
        """Returns what to hand out for an event that has arrived."""
        match event:
            case Change():
                return event if self._is_new(event) else None
            case Checkpoint():
                fresh = self._checkpoint(event)
                self.roll.give(event)
                return fresh
            case Row() if self.roll.active:
                self.roll.give(event)
            case Row():
                if not self.in_snapshot or event.key <= self.after:
                    raise BrokenFeed(f"row {event.key!r} is out of place")
                self.after = event.key
            case Progress():
                self.history = event.history or self.history
                self.roll.give(event)
        return event

    def accept_all(self, changes: list[Change], digests: list[int]) -> bool:
        """Takes changes that are plainly all new. Otherwise it does nothing and returns False, and each must go through `accept`."""
        if self._key_order or self._repeating or self.in_snapshot or not changes or changes[0].ts <= self.resume:
            return False
        ts, key = self._last
        for change in changes:
            if change.ts <= ts and (change.ts < ts or change.key <= key):
                return False
            ts, key = change.ts, change.key
        self._last = ts, key
        _add(self._handed, len(changes), sum(digests))
        return True

    def _is_new(self, change: Change) -> bool:
        if self.in_snapshot or change.ts <= self.resume:
            raise BrokenFeed(f"a change at {change.ts} arrived with the checkpoint at {self.resume}")
        if self._key_order:
            mark = (change.ts, change.digest())
            if mark in self._repeats:
                self._repeats.remove(mark)
                return False
            heapq.heappush(self.early, mark)
            return True
        if (change.ts, change.key) <= self._last:
            if self._repeating:
                _add(self._repeated, 1, change.digest())
                return False
            raise BrokenFeed(f"{change.key!r} at {change.ts} is out of order")
        if self._repeating:
            self._write_off_lost(change.ts)
        if self._repeating and self._repeated != self._carried:
            raise _took_back(change.ts)
        self._last, self._repeating = (change.ts, change.key), False
        _add(self._handed, 1, change.digest())
        return True

    def _checkpoint(self, checkpoint: Checkpoint) -> Checkpoint | None:
        ts = checkpoint.ts
        ends_roll = self.roll.active and not checkpoint.partial and ts == self.resume  # Like any snapshot, it may end where the feed began.
        if ts != self.resume if self.in_snapshot else ts <= self.resume and not ends_roll:
            raise BrokenFeed(f"checkpoint {ts} followed {self.resume}")
        self.resume, self.history, self.in_snapshot = ts, checkpoint.history, False
        _add(self._promised, checkpoint.count, checkpoint.digest)
        if self._repeating and ts < self._last[0]:
            # Another node may cut its checkpoints elsewhere. This one would follow
            # changes above it, so it is added to the next.
            return None
        self._write_off_lost(ts)
        while self.early and self.early[0][0] <= ts:
            _add(self._handed, 1, heapq.heappop(self.early)[1])
        if self._handed != self._promised:
            # A position does not cover the changes above it, so only the reader can tell that a restore has lost them.
            if self._repeated != self._carried or any(at <= ts for at, _ in self._repeats):
                raise _took_back(ts)
            raise BrokenFeed(f"checkpoint {ts} has count and digest {self._promised}, but what arrived has {self._handed}")
        count, digest = self._handed
        self._handed, self._promised = [0, 0], [0, 0]
        return Checkpoint(ts, count, digest, checkpoint.history, checkpoint.partial)

    def _write_off_lost(self, through: int) -> None:
        """Has the next checkpoint cover the changes up to a timestamp that were handed out, and then lost with their ranges."""
        if not self.lost_ranges:
            return
        if self._key_order:
            lost = {mark for mark in self._repeats if mark[0] <= through}
            self._repeats -= lost
            _add(self._promised, len(lost), sum(digest for _, digest in lost))
        elif self._repeated[0] < self._carried[0]:
            _add(self._promised, self._carried[0] - self._repeated[0], self._carried[1] - self._repeated[1])
            self._repeated = list(self._carried)


def _took_back(through: int) -> HistoryDiverged:
    return HistoryDiverged(
        f"this reader has had changes of another history: the cluster no longer has all that it sent up to {through}, "
        "so it has been restored to an earlier state. Build afresh from a snapshot. If no disk was set back, report this as a bug"
    )


def _add(total: list[int], count: int, digest: int) -> None:
    total[0] += count
    total[1] = (total[1] + digest) & _MASK
