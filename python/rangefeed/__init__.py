"""Read Rangefeed's feed of committed changes: each one once, under checked checkpoints.

For asyncio, import `rangefeed.aio`.
"""

from .client import Client, Feed
from .errors import BrokenFeed, Error, HistoryDiverged, Refused, ResumeTooOld, Unavailable
from .events import Change, Checkpoint, Consumer, Event, Heartbeat, Progress, Row, Sum, Transaction, time_of

__all__ = [
    "BrokenFeed", "Change", "Checkpoint", "Client", "Consumer", "Error", "Event", "Feed", "Heartbeat",
    "HistoryDiverged", "Progress", "Refused", "ResumeTooOld", "Row", "Sum", "Transaction", "Unavailable", "time_of",
]  # fmt: skip
