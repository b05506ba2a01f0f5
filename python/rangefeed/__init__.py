"""Read Rangefeed's feed of committed changes: each one once, under checked checkpoints.

For asyncio, import `rangefeed.aio`.
"""

from .client import Client, Feed, Worker
from .errors import BrokenFeed, DataLost, Error, HistoryDiverged, Loss, Overloaded, Refused, ResumeTooOld, Unavailable
from .events import Change, Checkpoint, Consumer, Event, Heartbeat, Progress, Row, Sum, Transaction, time_of
from .groups import Assignment

__all__ = [
    "Assignment", "BrokenFeed", "Change", "Checkpoint", "Client", "Consumer", "DataLost", "Error", "Event", "Feed", "Heartbeat",
    "HistoryDiverged", "Loss", "Overloaded", "Progress", "Refused", "ResumeTooOld", "Row", "Sum", "Transaction", "Unavailable", "Worker", "time_of",
]  # fmt: skip
