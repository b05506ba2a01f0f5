"""Keeps the total of all invoices in SQLite, with each change applied exactly once. Run it several times, and kill any of them.

    python examples/groups/totals.py 127.0.0.1:7500 totals.db

It expects values such as {"cents": 145000}. The total is `SELECT sum(cents) FROM slots`.
"""

import json
import sqlite3
import sys

import rangefeed


def cents(value: bytes | None) -> int:
    return 0 if value is None else int(json.loads(value)["cents"])


def apply(db: sqlite3.Connection, worker: rangefeed.Worker, items: list[rangefeed.Row | rangefeed.Change], checkpoint: int) -> bool:
    """Commits the items together with their checkpoint. It returns False if a later owner has written to one of the slots."""
    epoch, slots = worker.assignment.epoch, worker.assignment.slots
    with db:
        db.execute("BEGIN IMMEDIATE")
        stored = {slot: (its_epoch, its_checkpoint) for slot, its_epoch, its_checkpoint in db.execute("SELECT slot, epoch, checkpoint FROM slots")}
        if any(stored[slot][0] > epoch for slot in slots):
            return False
        for item in items:
            slot = worker.slot_of(item.key)
            done = stored[slot][1]
            if isinstance(item, rangefeed.Row):
                more = cents(item.value) if done == 0 else 0  # A slot that has a checkpoint has had its rows.
            else:
                more = cents(item.value) - cents(item.before) if item.ts > done else 0
            db.execute("UPDATE slots SET cents = cents + ? WHERE slot = ?", (more, slot))
        # A new owner begins at the last acknowledgement, so its first checkpoints can be below the stored one.
        db.executemany("UPDATE slots SET epoch = ?, checkpoint = max(checkpoint, ?) WHERE slot = ?", [(epoch, checkpoint, slot) for slot in slots])
    return True


def main(addresses: str, path: str) -> None:
    db = sqlite3.connect(path, isolation_level=None, timeout=300)
    db.execute("CREATE TABLE IF NOT EXISTS slots (slot INTEGER PRIMARY KEY, epoch DEFAULT 0, checkpoint DEFAULT 0, cents DEFAULT 0)")
    db.execute("INSERT OR IGNORE INTO slots (slot) VALUES " + ", ".join(f"({slot})" for slot in range(64)))
    items: list[rangefeed.Row | rangefeed.Change] = []
    with rangefeed.Client(addresses).join("totals", prefix="invoice/", if_new="snapshot", before=True, interval=0.1) as worker:
        for event in worker:
            match event:
                case rangefeed.Assignment():  # The feed begins again.
                    items.clear()
                case rangefeed.Row() | rangefeed.Change():
                    items.append(event)
                case rangefeed.Checkpoint(ts=ts):
                    if apply(db, worker, items, ts):
                        worker.ack()
                    items.clear()


if __name__ == "__main__":
    main(*sys.argv[1:])
