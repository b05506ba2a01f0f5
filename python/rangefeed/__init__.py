"""Read Rangefeed's feed of committed changes: each one once, under checked checkpoints."""

from .client import Client, Feed
from .errors import BrokenFeed, Error, Refused, ResumeTooOld, Unavailable
from .events import Change, Checkpoint, Consumer, Event, Heartbeat, Progress, Row, Transaction, time_of

__all__ = [
    "BrokenFeed", "Change", "Checkpoint", "Client", "Consumer", "Error", "Event", "Feed", "Heartbeat",
    "Progress", "Refused", "ResumeTooOld", "Row", "Transaction", "Unavailable", "time_of",
]  # fmt: skip
