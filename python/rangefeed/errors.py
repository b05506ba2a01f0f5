"""The reasons for which a call or a feed ends. Anything else is retried."""

from typing import Any

UNREADABLE = (ValueError, KeyError, TypeError, AttributeError, OverflowError, RecursionError)
"""What the decoding of JSON raises, if that is not what the API says."""


class Error(Exception):
    """The base of this package's exceptions."""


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
    if error["code"] == "deletions_differ":
        return DeletionsDiffer(error["message"], int(error["deletions"]))
    return Refused(error["code"], error["message"])
