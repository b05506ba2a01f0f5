"""Sequenced commits, against nodes that answer from a script."""

import contextlib
import itertools
import pickle
import unittest
from unittest import mock

from rangefeed import Refused, Unavailable, one_call
from rangefeed.channels import Unanswered
from rangefeed.stores import Place
from rangefeed.wire import Message, pack
from rangefeed.writer import Aborted, Database, Transaction, Unknown


def refusal(field: int, content: bytes) -> bytes:
    return pack([(2, pack([(field, content)]))])


COMMITTED = pack([(4, 500)])
DROPPED = refusal(2, b"the transaction was dropped before all its parts were locked")
CONTENDED = DROPPED + refusal(2, b"other writers have one of its keys")
NOT_TAKEN = refusal(2, b"this store takes no sequenced commits now")
OVERLOADED = refusal(2, b"overloaded")
LOCKED = refusal(1, pack([(2, 7)]))
CONFLICT = refusal(4, pack([(3, b"a")]))
ABORT = refusal(3, b"no")
LOST = Unanswered("the reply was lost", late=False)
GARBLED = b"\xff"
FORGOTTEN = Refused("outcome_unknown", "it lies below the horizon")


class Scripted(Database):
    """The ranges "left" and "right" meet at "m". Timestamps begin at 100, and two-phase requests succeed."""

    def __init__(self, protocol: bytes = b"sequenced", **replies: list[bytes | BaseException]) -> None:
        super().__init__(["control"])
        self.protocol, self.replies, self.last = protocol, replies, 99
        self.calls: list[str] = []
        self.reads: set[int] = set()
        self.boundaries = itertools.repeat(b"m")
        self._stores._send, self._stores._locate, self._stores.timestamp = self.send, self.locate, self.timestamp
        self._stores._lines.offered_by = lambda _: False

    def timestamp(self, _: object, count: int = 1, admitted: bool = False) -> int:
        self.last += count
        return self.last - count + 1

    def locate(self, key: bytes, _: object) -> Place:
        boundary = next(self.boundaries)
        return Place(b"", boundary, b"", "left") if key < boundary else Place(boundary, b"", b"", "right")

    def send(self, address: str, method: str, data: bytes, _: float) -> Message:
        request = Message(data)
        if method.endswith("LoadGlobalConfig"):
            return Message(pack([(1, pack([(1, b"commit"), (2, self.protocol)]))]))
        if not request.number(14):
            self.calls.append(f"{method.rpartition('Kv')[2]} {request.number(4)}")
            return Message(b"")
        self.calls.append(f"{'part' if request.has(2) else 'cancel'} {request.number(4)}")
        self.reads.add(request.number(9))
        if isinstance(reply := self.replies[address].pop(0), BaseException):
            raise reply
        return Message(reply)

    def writing(self, *keys: str) -> Transaction:
        txn = self.begin()
        for key in keys:
            txn.put(key, "v")
        return txn


class OneCall(unittest.TestCase):
    def test_another_attempt_has_a_new_start_and_the_same_reads(self) -> None:
        db = Scripted(left=[DROPPED, NOT_TAKEN, LOCKED, COMMITTED])
        self.assertEqual(db.writing("a").commit(), 500)
        self.assertEqual((db.calls, db.reads), (["part 101", "part 102", "part 103", "part 104"], {100}))

    def test_a_refusal_after_a_lost_copy_is_no_abort(self) -> None:
        for reply in CONFLICT, ABORT, LOCKED, NOT_TAKEN, OVERLOADED:
            db = Scripted(left=[LOST, reply, OVERLOADED, COMMITTED])
            self.assertEqual(db.writing("a").commit(), 500)
            self.assertEqual(db.calls, ["part 101", "part 101", "cancel 101", "cancel 101"])

    def test_an_unknown_outcome_or_an_interrupt_is_resolved_by_a_cancel_whatever_the_cluster_now_says(self) -> None:
        for failure, raised in (GARBLED, Unknown), (KeyboardInterrupt(), KeyboardInterrupt):
            db = Scripted(left=[failure, COMMITTED])
            txn = db.writing("a")
            self.assertRaises(raised, txn.commit)
            db._stores._sequenced = False
            self.assertEqual((txn.commit(), txn.commit(), db.calls), (500, 500, ["part 101", "cancel 101"]))

    def test_below_the_horizon_only_a_lost_copy_leaves_the_outcome_unknown(self) -> None:
        self.assertEqual(Scripted(left=[FORGOTTEN, COMMITTED]).write({"a": "v"}), 500)
        self.assertRaises(Unknown, Scripted(left=[LOST, FORGOTTEN]).write, {"a": "v"})

    def test_one_part_that_has_failed_for_certain_decides(self) -> None:
        for other in GARBLED, DROPPED:
            self.assertRaises(Aborted, Scripted(left=[other], right=[CONFLICT]).writing("a", "z").commit)
        self.assertEqual(Scripted(left=[GARBLED, COMMITTED], right=[DROPPED, COMMITTED]).writing("a", "z").commit(), 500)
        self.assertRaises(Unknown, Scripted(left=[GARBLED], right=[GARBLED]).writing("a", "z").commit)

    def test_a_part_whose_range_has_split_is_cancelled_and_divided_again(self) -> None:
        db = Scripted(left=[DROPPED, COMMITTED], right=[COMMITTED])
        db.boundaries = itertools.chain([b"zz"], db.boundaries)
        self.assertEqual(db.writing("a", "z").commit(), 500)
        self.assertEqual(db.calls[:2], ["cancel 101", "part 102"])

    def test_two_phases_follow_only_lasting_drops_or_five_of_a_bulky_transaction(self) -> None:
        with mock.patch.object(one_call, "_SETBACK_SECONDS", 0):
            db = Scripted(left=[DROPPED] * 5)
            self.assertEqual((db.writing("a").commit(), db.calls[5:]), (106, ["Prewrite 100", "Commit 106"]))
        self.assertEqual(Scripted(left=[DROPPED, NOT_TAKEN] * 3 + [COMMITTED]).writing("a").commit(), 500)
        bulky = dict.fromkeys("az", "v" * 100_000)
        self.assertEqual(Scripted(left=[DROPPED] * 5, right=[DROPPED] * 5).write(bulky), 106)

    def test_two_phases_follow_one_drop_of_a_bulky_transaction_that_was_long_in_being_sent(self) -> None:
        with mock.patch.object(one_call, "_BULKY_SHARE", float("inf")):
            self.assertEqual(Scripted(left=[DROPPED], right=[DROPPED]).write(dict.fromkeys("az", "v" * 100_000)), 102)
            self.assertEqual(Scripted(left=[DROPPED, COMMITTED]).write({"a": "v"}), 500)

    def test_a_write_that_gets_no_timestamp_is_aborted(self) -> None:
        db = Scripted()
        db._stores.timestamp = mock.Mock(side_effect=Unavailable("control has no quorum"))
        self.assertRaises(Aborted, db.write, {"a": "v"})

    def test_a_start_that_is_shed_is_never_sent(self) -> None:
        for protocol in b"sequenced", b"two-phase":
            db = Scripted(protocol, left=[COMMITTED])
            db.last = 1 << 17
            txn, db.last = db.writing("a"), 1 << 18
            with contextlib.suppress(Aborted):
                txn.commit()
            self.assertEqual(db.calls, [f"part {(1 << 18) + 1}"] if protocol == b"sequenced" else [])

    def test_drops_for_other_writers_do_not_lead_to_two_phases(self) -> None:
        db = Scripted(left=[CONTENDED] * 6 + [COMMITTED], right=[DROPPED] * 6 + [COMMITTED])
        with mock.patch.object(one_call, "_SETBACK_SECONDS", 0):
            self.assertEqual(db.write({"a": "v", "z": "v"}), 500)

    def test_the_cluster_and_the_limits_choose_the_protocol(self) -> None:
        for protocol, writes, first in [
            (b"two-phase", {"a": ""}, "Prewrite 100"),
            (b"sequenced", {f"a{i}": "" for i in range(64 * 512)}, "part 101"),
            (b"sequenced", {f"a{i}": "" for i in range(64 * 512 + 1)}, "Prewrite 100"),
            (b"sequenced", {"a": "x" * ((128 << 10) - 3)}, "part 101"),
            (b"sequenced", {"a": "x" * ((128 << 10) - 2)}, "Prewrite 100"),
        ]:
            db = Scripted(protocol, left=[COMMITTED] * 64)
            db.write(writes)
            self.assertEqual(db.calls[0], first)
            self.assertLessEqual(db.reads, {2**64 - 1})

    def test_update_begins_again_after_a_conflict_but_not_after_an_unknown_outcome_or_a_lasting_refusal(self) -> None:
        db = Scripted(left=[CONFLICT, GARBLED, COMMITTED, ABORT])
        with self.assertRaises(Unknown) as caught:
            db.update(lambda txn: txn.put("a", "v"))
        self.assertEqual((caught.exception.transaction.commit(), db.reads), (500, {100, 102}))
        self.assertEqual(pickle.loads(pickle.dumps(caught.exception)).args, caught.exception.args)
        self.assertRaises(Aborted, db.update, lambda txn: txn.put("a", "v"))

    def test_update_refuses_work_that_is_a_generator_and_so_has_not_run(self) -> None:
        self.assertRaises(TypeError, Scripted().update, lambda txn: (txn.put(key, "v") for key in "ab"))
