"""The reasons for which a call or a feed ends. Anything else is retried."""

from dataclasses import dataclass
from typing import Any

UNREADABLE = (ValueError, KeyError, TypeError, AttributeError, OverflowError, RecursionError)
"""What the decoding of JSON raises, if that is not what the API says."""


class Error(Exception):
    """The base of this package's exceptions."""

    def __reduce__(self) -> tuple[Any, ...]:
        """Rebuilds the error in another process without `__init__`, whose arguments are not `args`."""
        return Exception.__new__, (type(self), *self.args), vars(self)


class Refused(Error):
    """A request that no node will accept."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class ResumeTooOld(Refused):
    """History below `horizon` is gone. Read again with snapshot=True and no from_ts."""

    def __init__(self, message: str, horizon: int) -> None:
        super().__init__("resume_too_old", message)
        self.horizon = horizon


class HistoryDiverged(Refused):
    """The cluster does not hold the position: it is another, or was restored to an earlier state.

    What was built from the feed may have changes that the cluster has not. Build it afresh from a snapshot.
    """

    def __init__(self, message: str) -> None:
        super().__init__("history_diverged", message)


@dataclass(frozen=True)
class Loss:
    """The cluster may lack commits that were once acknowledged, above `from_ts` and at or below `until`."""

    id: str
    from_ts: int
    until: int
    cause: str


class DataLost(Refused):
    """The feed or audit overlaps `losses`, as after a restore. Nothing needs reloading.

    Once a person has decided to go on without the lost commits, give the client their ids as `accept_loss`.
    """

    def __init__(self, message: str, losses: list[Loss]) -> None:
        super().__init__("data_lost", message)
        self.losses = losses


class DeletionsDiffer(Refused):
    """The request must name this count of its consumer's deletions. The clients ask again by themselves."""

    def __init__(self, message: str, deletions: int) -> None:
        super().__init__("deletions_differ", message)
        self.deletions = deletions


class BrokenFeed(Error):
    """What arrived breaks a promise. Nothing since the last checkpoint can be trusted."""


class Unavailable(Error):
    """No node has served for the client's `give_up_after` seconds, or the outcome of a deletion is unknown."""


def refusal(error: dict[str, Any]) -> Refused:
    """Decodes the API's error object."""
    if error["code"] == "resume_too_old":
        return ResumeTooOld(error["message"], int(error["horizon"]))
    if error["code"] == "history_diverged":
        return HistoryDiverged(error["message"])
    if error["code"] == "data_lost":
        return DataLost(error["message"], [Loss(loss["id"], int(loss["from"]), int(loss["until"]), loss["cause"]) for loss in error["losses"]])
    if error["code"] == "deletions_differ":
        return DeletionsDiffer(error["message"], int(error["deletions"]))
    return Refused(error["code"], error["message"])


class Overloaded(Unavailable):
    """A writer has refused a call before sending it, so nothing was written. It is better dropped or put off than made again at once."""

    def __init__(self) -> None:
        super().__init__("the cluster or this writer is overloaded, so the call was not sent and nothing was written")
