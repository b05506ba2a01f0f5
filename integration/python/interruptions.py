"""Commits amid signals, and then amid forks. It prints "done" if every answer was right. Its argument is control's addresses."""

import contextlib
import multiprocessing
import random
import signal
import sys
import threading

from rangefeed import Error
from rangefeed.writer import Aborted, Database, Transaction, Unknown

db = Database(sys.argv[1].split(","), give_up_after=60)
armed = False


class Deadline(BaseException):
    pass


def ring(*_: object) -> None:
    global armed
    if armed:
        armed = False
        raise Deadline


def commit_amid_signals(txn: Transaction) -> bool:
    global armed
    for _ in range(6):
        with contextlib.suppress(Deadline, Aborted, Unknown):
            try:
                armed = True
                signal.setitimer(signal.ITIMER_REAL, random.uniform(0.00005, 0.001))
                txn.commit()
            finally:
                armed = False
    try:
        return txn.commit() > 0
    except Aborted:
        return False


def keep_writing(stop: threading.Event) -> None:
    while not stop.is_set():
        db.write({"parent": "alive"})


def work(key: str, inherited: Transaction) -> None:
    try:
        inherited.put(key, "wrong")
    except Error:
        db.write({key: "done"})


signal.signal(signal.SIGALRM, ring)
for n in range(150):
    txn, keys = db.begin(), [f"a/{n}", f"z/{n}"][: 1 + n % 2]
    for key in keys:
        txn.put(key, "due")
    committed = commit_amid_signals(txn)
    assert len(db.batch_get(keys)) == committed * len(keys), keys

stop = threading.Event()
busy = threading.Thread(target=keep_writing, args=(stop,), daemon=True)
busy.start()
for key in [f"job/{n}" for n in range(12)]:
    child = multiprocessing.get_context("fork").Process(target=work, args=(key, db.begin()), daemon=True)
    child.start()
    child.join(90)
    assert db.snapshot().get(key) == b"done", key
stop.set()
busy.join()
print("done")
