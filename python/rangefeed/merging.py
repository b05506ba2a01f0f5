"""Hands a program that is short of time the checkpoints that have already arrived as one. It does no I/O."""

import time
from collections.abc import Iterable
from dataclasses import replace

from .events import Checkpoint, Sum

# Checkpoints are merged for _FACTOR times as long as the program took over the last, and for _MAX_SECONDS at most.
# So a program that is behind spends most of its time on changes, and still gets to save its place.
_FACTOR, _MAX_SECONDS = 4, 1.0
_QUICK_SECONDS = 0.0002  # A program that takes less keeps up with any feed's checkpoints.
_MAX_LOOKS = 4  # For the next checkpoint, which a large transaction may keep far away.
_CHECKPOINT = b'{"type":"checkpoint"'


class Merger:
    def __init__(self) -> None:
        self.held: Checkpoint | None = None
        """One that waits for a look at whether a later one has arrived."""
        self._ahead = 0  # Checkpoints among the unread lines.
        self._looks = 0
        self._merged = Sum()
        self._given_at: float | None = None
        self._until = 0.0

    def arrived(self, lines: Iterable[object]) -> None:
        self._ahead += sum(isinstance(line, bytes) and line.startswith(_CHECKPOINT) for line in lines)

    def decoded(self) -> None:
        """Notes that a checkpoint's line has been read."""
        self._ahead = max(0, self._ahead - 1)

    def asked(self) -> None:
        """Notes that the program wants more."""
        if self._given_at is not None:
            now = time.monotonic()
            took, self._given_at = now - self._given_at, None
            self._until = now + min(_FACTOR * took, _MAX_SECONDS) if took > _QUICK_SECONDS else 0

    def hold(self, checkpoint: Checkpoint, connected: bool) -> None:
        self.held, self._looks = checkpoint, 0 if connected else _MAX_LOOKS

    def looked(self, found_more: bool) -> None:
        self._looks = self._looks + 1 if found_more else _MAX_LOOKS

    def hung_up(self) -> None:
        self._ahead, self._looks = 0, _MAX_LOOKS

    def decide(self) -> Checkpoint | None:
        """Returns the held checkpoint if the program is to have it. Otherwise it is merged into the next, or is still held."""
        assert self.held is not None
        now = time.monotonic()
        if now < self._until and self._ahead:
            self._merged, self.held = self._merged + self.held, None
            return None
        if now < self._until and self._looks < _MAX_LOOKS:
            return None
        checkpoint, merged = self.held, self._merged
        self.held, self._merged, self._given_at = None, Sum(), now
        if merged.count:
            total = merged + checkpoint
            return replace(checkpoint, count=total.count, digest=total.digest)
        return checkpoint
