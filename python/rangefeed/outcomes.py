"""How a commit fails, in either protocol. The numbers are the fields of KeyError in TiKV's kvrpcpb.proto."""

from typing import TYPE_CHECKING

from .errors import Error, Refused, Unavailable
from .wire import Message

if TYPE_CHECKING:
    from .writer import Transaction

LOCKED, RETRYABLE, ABORT, CONFLICT, COMMIT_TS_EXPIRED = 1, 2, 3, 4, 7


class Aborted(Error):
    """The transaction has not committed, and never will. If `retryable`, the same work may succeed in a new one."""

    def __init__(self, message: str, retryable: bool = True) -> None:
        super().__init__(message)
        self.retryable = retryable
        self._lost_on = b""  # The key, if it has lost to another transaction.


class Unknown(Error):
    """The transaction may have committed. Do not begin it again: call `transaction.commit()` again to find out."""

    transaction: "Transaction"

    def __reduce__(self) -> tuple[type["Unknown"], tuple[object, ...]]:
        """The error can pass to another process, but its transaction cannot."""
        return Unknown, self.args


def aborted_by(failure: Refused | Unavailable) -> Aborted:
    """Returns the outcome of a transaction that has failed before it could have committed."""
    return Aborted(str(failure), retryable=not isinstance(failure, Refused) or failure.code == "outcome_unknown")


def refused_with(error: Message) -> Aborted:
    """Returns the outcome of a transaction whose locks a store has refused."""
    abort = Aborted(describe(error), retryable=not error.has(ABORT))
    abort._lost_on = error.message(CONFLICT).string(3) or error.message(LOCKED).string(3)
    return abort


def describe(error: Message) -> str:
    if error.has(CONFLICT):
        return f"another transaction has written {error.message(CONFLICT).string(3)!r}, or has rolled this one back"
    if error.has(LOCKED):
        return f"transaction {error.message(LOCKED).number(2)} has a lock on {error.message(LOCKED).string(3)!r}"
    return error.text(ABORT) or error.text(RETRYABLE) or "the store has refused the request"
