"""The writer against stores that answer from a script."""

import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

from rangefeed import Error, Refused, Unavailable
from rangefeed.stores import Place
from rangefeed.wire import Message, decode_key, encode_key, pack
from rangefeed.writer import Aborted, Transaction, Unknown

OK = b""
EXPIRED = pack([(2, pack([(7, b"")]))])
ROLLED_BACK = pack([(2, pack([(2, b"TxnLockNotFound")]))])
REFUSED = pack([(2, pack([(3, b"no")]))])
CONFLICT = pack([(2, pack([(4, pack([(3, b"z")]))]))])

LOST = Unavailable("the reply was lost")


class Scripted:
    """Two ranges that meet at "m". Calls beyond the script succeed."""

    def __init__(self, *replies):
        self.replies, self.calls, self.now = list(replies), [], 100

    def sequenced(self):
        return False

    def timestamp(self, patience):
        self.now += 1
        return self.now

    def call(self, method, key, fields, patience, passing=()):
        place = Place(b"", b"m", b"", "") if key < b"m" else Place(b"m", b"", b"", "")
        request = Message(pack(fields(place)))
        if method == "KvTxnHeartBeat":
            return place, Message(OK)
        self.calls.append(f"{method[2:]} {key.decode()}" + (f" {request.number(4)}" if method == "KvCommit" else ""))
        reply = self.replies.pop(0) if self.replies else OK
        if isinstance(reply, BaseException):
            raise reply
        return place, Message(reply)


def begin(*replies):
    stores = Scripted(*replies)
    txn = Transaction(stores, 100, 60)
    txn.put("z", "2")
    txn.put("a", "1")
    return txn, stores.calls


class Outcomes(unittest.TestCase):
    def test_a_commit_after_a_lost_reply_or_an_interrupt_repeats_its_timestamp_and_no_prewrite(self):
        for failure, raised in (LOST, Unknown), (KeyboardInterrupt(), KeyboardInterrupt):
            txn, calls = begin(OK, OK, failure)
            self.assertRaises(raised, txn.commit)
            self.assertRaises(Error, txn.put, "b", "3")
            self.assertEqual((txn.commit(), txn.commit()), (101, 101))
            self.assertEqual(calls, ["Prewrite a", "Prewrite z", "Commit a 101", "Commit a 101", "Commit z 101"])

    def test_a_commit_waits_for_one_that_is_still_running(self):
        txn, calls = begin()
        call, stalled, overtaken = txn._stores.call, threading.Event(), threading.Event()

        def stall_the_first(*args):
            if stalled.is_set():
                overtaken.set()
            else:
                stalled.set()
                overtaken.wait(0.2)
            return call(*args)

        txn._stores.call = stall_the_first
        with ThreadPoolExecutor() as threads:
            first = threads.submit(txn.commit)
            stalled.wait()
            self.assertEqual((txn.commit(), first.result()), (101, 101))
        self.assertEqual(calls, ["Prewrite a", "Prewrite z", "Commit a 101", "Commit z 101"])

    def test_only_a_late_commit_gets_another_timestamp(self):
        txn, calls = begin(OK, OK, EXPIRED)
        self.assertEqual(txn.commit(), 102)
        self.assertEqual(calls[2:], ["Commit a 101", "Commit a 102", "Commit z 102"])

    def test_an_abort_needs_proof_once_a_commit_was_sent(self):
        for replies in [Refused("outcome_unknown", "forgotten")], [REFUSED, REFUSED], [REFUSED, LOST]:
            txn, calls = begin(OK, OK, *replies)
            self.assertRaises(Unknown, txn.commit)
            self.assertNotIn("BatchRollback z", calls)
        for replies in [ROLLED_BACK], [REFUSED, OK]:
            txn, calls = begin(OK, OK, *replies)
            self.assertRaises(Aborted, txn.commit)
            self.assertEqual(calls[-2:], ["BatchRollback a", "BatchRollback z"])

    def test_a_failed_prewrite_is_an_abort_for_good_and_the_primary_is_rolled_back_first(self):
        for replies, rollbacks in ([CONFLICT], "az"), ([LOST], "az"), ([CONFLICT, LOST], "a"), ([CONFLICT, REFUSED], "a"):
            txn, calls = begin(OK, *replies)
            self.assertRaises(Aborted, txn.commit)
            self.assertRaises(Aborted, txn.commit)
            self.assertEqual(calls[2:], [f"BatchRollback {key}" for key in rollbacks])

    def test_a_scan_shows_its_own_writes_within_its_prefix(self):
        txn, _ = begin()
        for key in b"n\xff", b"n\xff\xff", b"n\xff\x00", b"o":
            txn.put(key, b"")
        txn.delete(b"n\xff\x00")
        txn._stores.call = lambda *_: (Place(b"", b"", b"", ""), Message(pack([(2, pack([(2, b"n\xff\x00"), (3, b"old")]))])))
        self.assertEqual(list(txn.scan(b"n\xff")), [(b"n\xff", b""), (b"n\xff\xff", b"")])

    def test_a_scan_asks_for_fewer_rows_until_a_page_gets_through_a_narrow_link(self):
        rows, late = [(b"%02d" % i, bytes(400 << 10)) for i in range(40)], []

        def call(method, key, fields, *_):
            place = Place(b"", b"", b"", "")
            while len(late) < 4:
                page = [row for row in rows if row[0] >= key][: Message(pack(fields(place))).number(3)]
                if len(page) <= 8:
                    return place, Message(pack((2, pack([(2, key), (3, value)])) for key, value in page))
                late.append(key)
            raise LOST

        txn = Transaction(Scripted(), 100, 60)
        txn._stores.call = call
        self.assertTrue(list(txn.scan()) == rows)

    def test_a_scan_that_is_refused_at_every_size_or_before_any_try_ends(self):
        for tries in False, True:

            def call(method, key, fields, *_, tries=tries):
                if tries:
                    fields(None)
                raise Refused("forbidden", "no")

            txn = Transaction(Scripted(), 100, 60)
            txn._stores.call = call
            self.assertRaises(Refused, list, txn.scan())

    def test_keys_survive_the_encoding_of_control_and_keep_their_order(self):
        keys = sorted(bytes([byte]) * size for byte in (0, 1, 255) for size in (1, 7, 8, 9, 16))
        self.assertEqual([decode_key(key) for key in sorted(map(encode_key, keys))], keys)
