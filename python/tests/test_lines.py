"""The tests of sequenced commits again, against stores that answer from a script on the commit call's own connections."""

import contextlib
import itertools
import socket
import socketserver
import struct
import threading
from dataclasses import replace
from unittest import mock

import test_one_call as fallback
from rangefeed import lines
from rangefeed.stores import Patience, Place
from rangefeed.wire import Message, pack
from rangefeed.writer import Unknown

UPGRADED = b"HTTP/1.1 101 Switching Protocols\r\n\r\n"
MISROUTED = pack([(1, pack([(1, b"not the leader")]))])
NO_OUTCOME, NEW_OUTCOME = (lines.UNKNOWN, b""), (200, b"")
FRAMES: dict[object, lines.Reply] = {
    fallback.COMMITTED: (lines.COMMITTED, (500).to_bytes(8, "big")),
    fallback.DROPPED: (lines.DROPPED, fallback.refusal(2, b"any words")),
    fallback.CONTENDED: (lines.CONTENDED, fallback.refusal(2, b"any words")),
    fallback.NOT_TAKEN: (lines.NO_SESSION, fallback.refusal(2, b"any words")),
    fallback.LOCKED: (lines.LOCKED, fallback.LOCKED),
    MISROUTED: (lines.MISROUTED, MISROUTED),
    fallback.CONFLICT: (8, fallback.CONFLICT),
    fallback.GARBLED: (8, fallback.GARBLED),
    fallback.OVERLOADED: (9, fallback.OVERLOADED),
    fallback.ABORT: (12, fallback.ABORT),
    fallback.FORGOTTEN: (lines.FORGOTTEN, pack([(1, pack([(1, b"it lies below the horizon")]))])),
}


class OnLines(fallback.Scripted):
    """A reply that is LOST closes its connection. The first connections are answered with `greetings`."""

    cleanups = contextlib.ExitStack()

    def __init__(self, *protocol: bytes, greetings: tuple[bytes, ...] = (), **replies: list) -> None:
        super().__init__(*protocol, **replies)
        del self._stores._lines.offered_by
        self.greetings, self.on_lines = list(greetings), 0
        self.addresses = {side: self.listen(side) for side in ("left", "right")}
        self.cleanups.callback(self.close)

    def listen(self, side: str) -> str:
        server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), lambda connection, *_: self.serve(side, connection))
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.cleanups.enter_context(server)
        self.cleanups.callback(server.shutdown)
        return f"127.0.0.1:{server.server_address[1]}"

    def locate(self, key: bytes, patience: object) -> Place:
        place = super().locate(key, patience)
        return replace(place, address=self.addresses[place.address])

    def send(self, address: str, method: str, data: bytes, seconds: float) -> Message:
        return super().send({at: side for side, at in self.addresses.items()}.get(address, address), method, data, seconds)

    def serve(self, side: str, connection: socket.socket) -> None:
        with connection.makefile("rb") as stream, contextlib.suppress(ConnectionError):
            while stream.readline().strip():
                pass
            connection.sendall(self.greetings.pop(0) if self.greetings else UPGRADED)
            while head := stream.read(13):
                length, number, kind = struct.unpack(">IQB", head)
                self.note(kind, stream.read(length - 9))
                if not self.replies[side] or (reply := self.replies[side].pop(0)) is fallback.LOST:
                    return
                outcome, body = reply if isinstance(reply, tuple) else FRAMES[reply]
                connection.sendall(struct.pack(">IQB", 9 + len(body), number, outcome) + body)

    def note(self, kind: int, body: bytes) -> None:
        self.on_lines += 1
        if kind != lines.PART:
            return
        at = 2 + int.from_bytes(body[:2], "big")
        start, read_ts, _, anchors = struct.unpack_from(">QQBB", body, at)
        at += 18
        for _ in range(anchors):
            at += 2 + int.from_bytes(body[at : at + 2], "big")
        self.calls.append(f"{'part' if at < len(body) else 'cancel'} {start}")
        self.reads.add(read_ts)


class OneCallOnLines(fallback.OneCall):
    def setUp(self) -> None:
        self.addCleanup(OnLines.cleanups.close)
        # A stall of this machine must not count as a lost copy, which the scripts do not expect.
        for patch in mock.patch.object(fallback, "Scripted", OnLines), mock.patch("rangefeed.stores._STORE_SECONDS", 60):
            patch.start()
            self.addCleanup(patch.stop)

    def test_an_unknown_outcome_or_an_interrupt_is_resolved_by_a_cancel_whatever_the_cluster_now_says(self) -> None:
        db = OnLines(left=[fallback.GARBLED, fallback.COMMITTED])
        txn = db.writing("a")
        self.assertRaises(Unknown, txn.commit)
        db._stores._sequenced = False
        self.assertEqual((txn.commit(), txn.commit(), db.calls, db.on_lines), (500, 500, ["part 101", "cancel 101"], 2))

    def test_a_reply_without_a_known_outcome_counts_as_a_lost_copy(self) -> None:
        for lost in NO_OUTCOME, NEW_OUTCOME:
            db = OnLines(left=[lost, fallback.CONFLICT, fallback.COMMITTED])
            self.assertEqual((db.writing("a").commit(), db.calls), (500, ["part 101", "part 101", "cancel 101"]))
            self.assertRaises(Unknown, OnLines(left=[lost, fallback.FORGOTTEN]).write, {"a": "v"})

    def test_a_misrouted_part_is_sent_again_and_is_no_lost_copy(self) -> None:
        db = OnLines(left=[MISROUTED, fallback.LOCKED, fallback.COMMITTED])
        self.assertEqual((db.writing("a").commit(), db.calls), (500, ["part 101", "part 101", "part 102"]))

    def test_a_store_that_lacks_the_call_gets_the_same_part_by_the_older_one_and_no_copy_is_lost(self) -> None:
        db = OnLines(greetings=(b"HTTP/1.1 404 Not Found\r\n\r\n",), left=[fallback.LOCKED, fallback.COMMITTED])
        self.assertEqual((db.writing("a").commit(), db.calls, db.on_lines), (500, ["part 101", "part 102"], 0))

    def test_a_store_that_is_not_serving_is_not_taken_to_lack_the_call(self) -> None:
        db = OnLines(greetings=(b"HTTP/1.1 503 Service Unavailable\r\n\r\n",), left=[fallback.COMMITTED])
        self.assertEqual((db.writing("a").commit(), db.on_lines), (500, 1))

    def test_a_read_goes_on_past_a_lost_reply_and_an_old_leader(self) -> None:
        value = pack([(3, b"v")])
        db = OnLines(left=[fallback.LOST, NO_OUTCOME, (lines.ANSWERED, MISROUTED), (lines.ANSWERED, value)])
        _, reply = db._stores.call("KvGet", b"a", lambda _: [], Patience(30))
        self.assertEqual((reply.string(3), db.on_lines), (b"v", 4))

    def test_a_part_whose_range_has_split_is_cancelled_and_divided_again(self) -> None:
        db = OnLines(left=[MISROUTED, fallback.DROPPED, fallback.COMMITTED], right=[fallback.COMMITTED])
        db.boundaries = itertools.chain([b"zz"], db.boundaries)
        self.assertEqual(db.writing("a", "z").commit(), 500)
        self.assertEqual(db.calls[:3], ["part 101", "cancel 101", "part 102"])
