"""Runs the client against scripted nodes, for what a real one does rarely or never."""

import asyncio
import gc
import inspect
import itertools
import json
import logging
import socket
import struct
import threading
import time
import unittest
import weakref
from datetime import datetime, timezone
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from unittest import mock
from urllib.parse import parse_qs, parse_qsl, urlsplit

from rangefeed import BrokenFeed, Change, Checkpoint, Client, DataLost, HistoryDiverged, Loss, Refused, ResumeTooOld, Row, Sum, Transaction, Unavailable, aio
from rangefeed.core import BaseFeed

logging.getLogger("rangefeed").disabled = True

A, B, C = Change(11, b"a", b"1"), Change(13, b"b", b""), Change(13, b"c", None)
END, HEARTBEAT, SILENCE = {"type": "end"}, {"type": "heartbeat", "held_by": None}, object()


def checkpoint(ts: int, *changes: Change) -> Checkpoint:
    return Checkpoint(ts, len(changes), sum(c.digest() for c in changes) % 2**64)


def encode(event: Any) -> bytes:
    match event:
        case bytes():
            return event
        case Change(ts, key, None):
            event = {"type": "change", "ts": str(ts), "op": "delete", "key": key.decode()}
        case Change(ts, key, bytes(value)):
            event = {"type": "change", "ts": str(ts), "op": "put", "key": key.decode(), "value": value.decode()}
        case Checkpoint(ts, count, digest):
            event = {"type": "checkpoint", "ts": str(ts), "count": count, "digest": f"{digest:016x}", "history": f"h{ts}"}
        case Row(key, value):
            event = {"type": "row", "key": key.decode(), "value": value.decode()}
    return json.dumps(event).encode() + b"\n"


class FeedTest(unittest.TestCase):
    client: Any = Client

    def serve(self, *connections: list[Any], healthy: bool = True, address: str = "127.0.0.1:{}", **options: Any) -> Client:
        """Returns a client whose successive connections get these events. A float is a pause, and so is an Event until it is set."""
        script, done = list(connections), threading.Event()
        queries: list[dict[str, str]] = []
        paths: list[str] = []
        hung: list[str] = []
        bodies: list[Any] = []
        afters: list[str | None] = []
        self.queries, self.paths, self.bodies, self.afters = queries, paths, bodies, afters

        class Node(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                if self.path == "/healthz":
                    if healthy or not paths or hung:
                        self.send_response(200)
                        self.end_headers()
                    else:  # The node of the first request has stopped, and the next is sound.
                        hung.append(self.path)
                        done.wait()
                    return
                paths.append(self.path)
                afters.append(self.headers["Rangefeed-After"])
                queries.append(dict(parse_qsl(urlsplit(self.path).query)))
                events = script.pop(0) if script else []
                if events and isinstance(events[0], float):
                    done.wait(events.pop(0))
                self.send_response(200 if events else 503)
                self.send_header("Rangefeed-From", queries[-1].get("from", "10"))
                self.send_header("Rangefeed-History", queries[-1].get("history", "h10"))
                if queries[-1].get("accept_loss") == "ranges":
                    self.send_header("Rangefeed-Lost-Ranges", "true")
                self.end_headers()
                for event in events:
                    if event is SILENCE:
                        done.wait()
                    elif isinstance(event, threading.Event):
                        event.wait(60)
                    elif isinstance(event, float):
                        done.wait(event)
                    else:
                        self.wfile.write(encode(event))

            def do_POST(self) -> None:
                bodies.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.do_GET()

            do_DELETE = do_GET

            def log_message(self, *_: Any) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Node)
        server.handle_error = lambda *_: None  # The client hangs up when it likes.
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        for cleanup in (server.server_close, server.shutdown, done.set):
            self.addCleanup(cleanup)
        return self.client([address.format(server.server_port)] * 2, **{"give_up_after": 1, **options})

    def test_a_silent_node_is_left_for_one_that_answers_long_before_its_silence_is_over(self) -> None:
        def address_of(*connections: list[Any], **options: Any) -> str:
            client = self.serve(*connections, **options)
            return str(getattr(client, "inner", client)._nodes.addresses[0])

        silent, also_silent = address_of([A, SILENCE], healthy=False), socket.create_server(("127.0.0.1", 0))
        self.addCleanup(also_silent.close)
        sound = address_of([A, B, checkpoint(14, A, B), END])
        with mock.patch("rangefeed.nodes._ANSWER_SECONDS", 3):  # The machine may be busy.
            client = self.client([silent, f"127.0.0.1:{also_silent.getsockname()[1]}", sound], silence=600)
            self.assertEqual(list(client.read()), [A, B, checkpoint(14, A, B)])

    def test_a_quiet_node_that_answers_is_not_left(self) -> None:
        quiet = self.serve([A, 1.5, B, checkpoint(14, A, B), END])
        addresses = [getattr(client, "inner", client)._nodes.addresses[0] for client in (quiet, self.serve())]
        with mock.patch("rangefeed.nodes._LEAST_ANSWER_SECONDS", 60):
            self.assertEqual(list(self.client(addresses, silence=600, give_up_after=0).read()), [A, B, checkpoint(14, A, B)])

    def test_a_stream_that_breaks_in_mid_line_resumes_without_repeats(self) -> None:
        client = self.serve([A, B, b'{"type":"cha'], [A, checkpoint(12, A), B, {"type": "new"}, C, checkpoint(14, B, C), END])
        self.assertEqual(list(client.read()), [A, B, C, checkpoint(14, A, B, C)])
        self.assertEqual(self.queries[1]["from"], "10")

    def test_a_stream_resumes_inside_a_transaction_and_still_notices_a_restore(self) -> None:
        def skipped(*changes: Change) -> dict[str, Any]:
            return {"type": "skipped", "count": len(changes), "digest": f"{checkpoint(0, *changes).digest:016x}"}

        client = self.serve([A, B], [skipped(A), checkpoint(12, A), skipped(B), C, checkpoint(14, B, C), END])
        self.assertEqual(list(client.read()), [A, B, C, checkpoint(14, A, B, C)])
        self.assertEqual(self.afters, [None, "13 Yg=="])
        got: list[Change] = []
        with self.assertRaises(HistoryDiverged):
            got.extend(self.serve([A, B], [skipped(B), C, checkpoint(14, B, C), END]).read().changes())
        self.assertEqual(got, [A, B])

    def test_a_slow_program_gets_the_checkpoints_that_have_arrived_as_one(self) -> None:
        events = [checkpoint(11, A), checkpoint(12), B, C, checkpoint(13, B, C), checkpoint(14), END]
        feed, got = self.serve([b"".join(encode(event).replace(b": ", b":") for event in (A, *events))]).read(), []
        with mock.patch("rangefeed.merging.time") as clock:
            clock.monotonic.return_value = 0.0
            for event in feed:
                got.append((event, feed.checkpoint))
                clock.monotonic.return_value += 0.02 * isinstance(event, Checkpoint)
        self.assertEqual(got, [(A, 10), (checkpoint(11, A), 11), (B, 11), (C, 11), (checkpoint(14, B, C), 14)])

    @mock.patch("rangefeed.acks.REST", 3600)
    def test_acknowledgements_go_in_the_background_and_the_last_on_closing(self) -> None:
        consumer = {"name": "c", "ts": "11", "lag_seconds": 0, "hold_left_seconds": 0}
        changes = [Change(ts, b"k", b"v") for ts in range(11, 31)]
        feed = self.serve([event for c in changes for event in (c, checkpoint(c.ts, c))] + [END], *[[consumer]] * 20).read(consumer="c")
        for passed in feed.checkpoints():
            if passed.ts <= 25:
                feed.ack()
        sent = [int(body["ts"]) for body in self.bodies]
        self.assertEqual((sent[0], sent[-1]), (11, 25))
        self.assertLessEqual(len(sent), 3)

    def test_blocks_give_the_same_changes_and_positions_wherever_the_stream_breaks(self) -> None:
        def block(*changes: Change) -> bytes:
            records = [struct.pack(">QcI", c.ts, b"D" if c.value is None else b"P", len(c.key)) + c.key + (c.value or b"") for c in changes]
            data = b"".join(struct.pack(">I", len(record)) + record for record in records)
            return b'{"type":"block","bytes":%d,"before_bytes":0}\n' % len(data) + data

        lines = Change(12, b"\n", b'\n{"type":"end"}\n')
        changes, last = [A, lines, B, C], checkpoint(14, A, lines, B, C)
        stream = block(A, lines, B) + block(C) + encode(last) + encode(END)
        for cut in range(1, len(stream) - len(encode(END)), 13):
            self.assertEqual(list(self.serve([stream[:cut]], [stream]).read()), [*changes, last])
        for taken in range(1, len(changes)):
            client = self.serve([stream], [stream])
            feed = client.read()
            got = list(itertools.islice(feed, taken))
            self.assertEqual(got + list(client.read(from_ts=feed.checkpoint, history=feed.history)), [*changes, last])
            feed.close()
        self.assertEqual([t.changes for t in self.serve([stream]).read().transactions()], [(A,), (lines,), (B, C)])
        client = self.serve([stream], [stream])
        feed = client.read()
        for _ in itertools.islice(feed.transactions(), 2):
            position = {"from_ts": feed.checkpoint, "history": feed.history}
        self.assertEqual(list(client.read(**position)), [B, C, last])
        for broken in block(lines, A), block(A).replace(b"\0\0\0\x0f", b"\0\0\0\x10"), block(A) + encode(last):
            with self.assertRaises(BrokenFeed):
                list(self.serve([broken, END]).read())

    def test_a_partition_may_be_spelt_as_in_the_api(self) -> None:
        client = self.serve([END], [END])
        self.assertEqual([list(client.read(partition=p)) or self.queries[-1]["partition"] for p in ((0, 16), "0/16")], ["0/16"] * 2)

    def test_key_order_drops_repeats_in_any_order(self) -> None:
        client = self.serve([C, A, checkpoint(12, A)], [B, C, checkpoint(14, B, C), END])
        self.assertEqual(list(client.read(order="key").changes()), [C, A, B])

    def test_key_order_falls_back_rather_than_remember_too_much(self) -> None:
        client = self.serve([C, A], [A, B, C, checkpoint(14, A, B, C)], [END], max_early_changes=1)
        self.assertEqual(list(client.read(order="key").changes()), [C, A, B])
        self.assertEqual([q["order"] for q in self.queries], ["key", "commit", "key"])

    def test_a_snapshot_resumes_after_its_last_row(self) -> None:
        rows = [Row(b"a", b"1"), Row(b"b", b"2")]
        client = self.serve(rows[:1], [rows[1], checkpoint(10)], [END])
        self.assertEqual(list(client.read(snapshot=True)), [*rows, checkpoint(10)])
        self.assertEqual([(q["snapshot"], q.get("snapshot_after_base64")) for q in self.queries[1:]], [("true", "YQ=="), ("false", None)])

    def test_silent_and_stuck_nodes_are_left(self) -> None:
        client = self.serve([A, SILENCE], [HEARTBEAT, HEARTBEAT, END], [A, checkpoint(12, A), END], silence=0.5)
        self.assertEqual(list(client.read().checkpoints()), [checkpoint(12, A)])

    def test_after_a_long_stall_a_node_that_may_be_cut_off_is_still_left_soon(self) -> None:
        stuck = {"type": "heartbeat", "held_by": {"range": 1, "store": 2, "cause": "no_quorum"}}
        client = self.serve(*([stuck] * n + [END] for n in (2, 4, 8, 8, 8)), [A, checkpoint(12, A), END])
        self.assertEqual(list(client.read().checkpoints()), [checkpoint(12, A)])

    def test_one_checkpoint_at_the_start_of_a_slow_replay_does_not_undo_its_patience(self) -> None:
        replays = ([checkpoint(ts), *[HEARTBEAT] * 5, checkpoint(20), END] for ts in range(11, 20))
        self.assertEqual([c.ts for c in self.serve(*replays, [END]).read().checkpoints()], [11, 12, 13, 20])

    def test_after_many_checkpoints_in_a_row_a_stuck_node_is_left_as_soon_as_at_first(self) -> None:
        healthy = [checkpoint(ts) for ts in range(11, 31)]
        client = self.serve([HEARTBEAT, HEARTBEAT, END], [*healthy, HEARTBEAT, HEARTBEAT, END], [checkpoint(31), END])
        self.assertEqual(list(client.read().checkpoints()), [*healthy, checkpoint(31)])

    def test_a_lone_address_is_dialled_again_since_it_may_lead_to_another_node(self) -> None:
        client = self.serve([HEARTBEAT, HEARTBEAT, END], [A, checkpoint(12, A), END])
        client._nodes.addresses.pop()
        self.assertEqual(list(client.read().checkpoints()), [checkpoint(12, A)])

    def test_a_snapshot_leaves_a_node_only_when_no_rows_come_between_its_heartbeats(self) -> None:
        rows = [Row(b"a", b"1"), Row(b"b", b"2"), Row(b"c", b"3")]
        stuck = [HEARTBEAT, rows[0], HEARTBEAT, rows[1], HEARTBEAT, HEARTBEAT, END]
        feed = self.serve(stuck, [rows[2], checkpoint(10), END]).read(snapshot=True)
        self.assertEqual([event for event in feed if isinstance(event, Row)], rows)
        self.assertEqual([q.get("snapshot_after_base64") for q in self.queries], [None, "Yg=="])

    def test_each_connection_accepts_the_same_losses_and_a_later_one_ends_the_feed(self) -> None:
        lost = {"type": "error", "code": "data_lost", "message": "lost", "losses": [{"id": "c", "from": "9", "until": "20", "cause": "restored"}]}
        client = self.serve([checkpoint(11)], [lost], accept_loss=["a", "b"])
        with self.assertRaises(DataLost) as raised:
            list(client.read())
        self.assertEqual(raised.exception.losses, [Loss("c", 9, 20, "restored")])
        self.assertEqual([q.get("accept_loss") for q in self.queries], ["a,b", "a,b"])

    def test_each_connection_resumes_with_the_history_of_its_position(self) -> None:
        progress = {"type": "progress", "after": "a", "ranges_done": 1, "ranges": 2, "history": "rows"}
        diverged = {"type": "error", "code": "history_diverged", "message": "restored"}
        # The checkpoint at 12 follows a change above it, so it is resumed from but never handed out.
        client = self.serve([Row(b"a", b"1")], [progress], [checkpoint(10), B], [checkpoint(12)], [B, checkpoint(13, B), diverged])
        feed, passed = client.read(snapshot=True), []
        with self.assertRaises(HistoryDiverged):
            for _ in feed:
                passed.append((feed.checkpoint, *feed.history.partition("~")[:2]))
        self.assertEqual([q.get("history") for q in self.queries], [None, "h10", "rows", "h10", "h12"])
        self.assertEqual(passed, [(10, "h10", "~"), (10, "rows", "~"), (10, "h10", ""), (10, "h10", "~"), (13, "h13", "")])

    def test_every_prefix_is_asked_for_again(self) -> None:
        client = self.serve([A], [A, END])
        list(client.read(prefix=["a", b"\xff"]))
        self.assertEqual([parse_qs(urlsplit(path).query)["prefix_base64"] for path in self.paths], [["YQ==", "/w=="]] * 2)
        with self.assertRaises(ValueError):
            client.read(prefix=[])

    def test_an_audit_is_awaited_only_while_its_node_lives(self) -> None:
        reply = {"count": 3, "digest": "00000000000000ff"}
        self.assertEqual(self.serve([1.2, reply], silence=0.5).audit(1, 2), Sum(3, 255))
        self.assertEqual(self.serve([60.0, {}], [reply], healthy=False, silence=0.3, give_up_after=30).audit(1, 2), Sum(3, 255))

    def test_an_audit_has_the_system_probe_its_connection(self) -> None:
        client = self.serve([{"count": 3, "digest": "ff"}])
        options: list[tuple[int, ...]] = []
        with mock.patch.object(socket.socket, "setsockopt", lambda _, *option: options.append(option)):
            self.assertEqual(client.audit(1, 2), Sum(3, 255))
        self.assertIn((socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1), options)

    def test_a_feed_acknowledges_first_last_after_changes_and_every_five_seconds(self) -> None:
        consumer, later = {"name": "c", "ts": "12", "lag_seconds": 0, "hold_left_seconds": 0}, 13 + (5000 << 18)
        events = [checkpoint(11), checkpoint(12), B, checkpoint(13, B), *map(checkpoint, (14, later - 1, later, later + 1, later + 2)), END]
        feed = self.serve(events, *[[consumer]] * 4).read(consumer="c", until=later + 2)
        requests = []
        for _ in feed.checkpoints():
            feed.ack()
            feed.flush()
            requests.append(len(self.paths))
        self.assertEqual((requests, self.paths[1]), ([2, 2, 3, 3, 3, 4, 4, 5], "/v1/consumers/c/ack"))

    @mock.patch.object(BaseFeed, "_ack_must_wait", lambda _: True)  # Otherwise only the latest of them would be sent.
    def test_a_loop_that_hides_checkpoints_acknowledges_them_only_once_the_program_is_done(self) -> None:
        consumer = {"name": "c", "ts": "11", "lag_seconds": 40, "hold_left_seconds": 60}
        later, half_hold = 11 + (69_000 << 18), 11 + (75_000 << 18)  # Half of what is left has run out at 70 s.
        events = [checkpoint(11), B, checkpoint(13, B), checkpoint(14), checkpoint(later), checkpoint(half_hold), END]
        for loop, (options, handle, want) in itertools.product(("changes", "transactions"), (
            ({}, lambda client, feed: feed.ack(all_done=True), [11, 13, later, half_hold]),
            ({}, lambda client, feed: feed.ack(), [11]),  # The item may still wait in a batch, however long that takes.
            ({}, lambda client, feed: client.ack("c", B.ts), [11, 13, 13, later, half_hold]),
            ({}, lambda client, feed: None, [11]),
            ({}, lambda client, feed: (feed.history, feed.ack(all_done=True)), [11]),
            ({"from_ts": 10}, lambda client, feed: None, []),
        )):
            client = self.serve(events, *[[consumer]] * 5)
            feed = client.read(consumer="c", **options)
            for _ in getattr(feed, loop)():
                handle(client, feed)
            self.assertEqual([int(body["ts"]) for body in self.bodies], want, loop)

    def test_a_name_leads_past_a_host_that_accepts_connections_and_stays_silent(self) -> None:
        client = self.serve([A, checkpoint(12, A), END], address="captures:{}", silence=0.2, give_up_after=60)
        resolve = socket.getaddrinfo
        with socket.socket() as silent:

            def both(host: str, port: int, *hints: Any, **named: Any) -> list[Any]:
                if host == "captures" and not silent.getsockname()[1]:
                    silent.bind(("127.0.0.2", port))
                    silent.listen()
                return [info for ip in (("127.0.0.2", "127.0.0.1") if host == "captures" else (host,)) for info in resolve(ip, port, *hints, **named)]

            with mock.patch.object(socket, "getaddrinfo", both):
                self.assertEqual(list(client.read().changes()), [A])

    def test_a_snapshot_is_acknowledged_once_it_is_complete(self) -> None:
        consumer = {"name": "c", "ts": "10", "lag_seconds": 0, "hold_left_seconds": 0}
        for rolling in (False, True):
            client = self.serve([Row(b"a", b"1"), checkpoint(10), END], [consumer])
            feed, before = client.read(consumer="c", snapshot="rolling" if rolling else True), len(self.bodies)
            self.assertEqual([feed.ack() or len(self.bodies) - before for _ in feed], [0, 1])

    def test_the_client_does_not_acknowledge_the_start_of_its_unfinished_snapshot(self) -> None:
        consumer = {"name": "c", "ts": "10", "lag_seconds": 0, "hold_left_seconds": 0}
        for rolling in (False, True):
            client = self.serve([Row(b"a", b"1"), checkpoint(10), END], [consumer], [consumer])
            feed = client.read(consumer="c", snapshot="rolling" if rolling else True)
            for _ in feed:
                client.ack("c", feed.checkpoint)
            self.assertEqual(self.paths[1:], ["/v1/consumers/c", "/v1/consumers/c/ack"])

    def test_a_snapshots_start_is_held_back_as_a_datetime_too(self) -> None:
        client = self.serve([Row(b"a", b"1"), END], [{"name": "c", "ts": "10", "lag_seconds": 0, "hold_left_seconds": 0}])
        feed = client.read(consumer="c", snapshot=True, from_ts=(1_800_000_000_000 << 18) - 1)
        next(iter(feed))
        feed.close()
        client.ack("c", datetime.fromtimestamp(1_800_000_000, timezone.utc))
        self.assertEqual(self.paths[1:], ["/v1/consumers/c"])

    def test_the_client_forgets_the_snapshot_of_a_name_that_it_deletes(self) -> None:
        consumer = {"name": "c", "ts": "10", "lag_seconds": 0, "hold_left_seconds": 0}
        client = self.serve([Row(b"a", b"1"), END], [{"ts": "10"}], [{}], [consumer])
        feed = client.read(consumer="c", snapshot=True)
        next(iter(feed))
        feed.close()
        client.delete_consumer("c")
        client.ack("c", 10)
        self.assertEqual(self.paths[-1], "/v1/consumers/c/ack")

    def test_the_client_keeps_no_dropped_feed_but_remembers_its_unfinished_snapshot(self) -> None:
        consumer = {"name": "c", "ts": "10", "lag_seconds": 0, "hold_left_seconds": 0}
        for rolling in (False, True):
            client = self.serve([Row(b"a", b"1"), checkpoint(10), END], [consumer])
            feed = client.read(consumer="c", snapshot="rolling" if rolling else True)
            self.assertEqual(next(iter(feed)), Row(b"a", b"1"))
            feed.close()
            dropped = weakref.ref(getattr(feed, "inner", feed))
            del feed
            client.ack("c", 10)
            gc.collect()
            self.assertEqual((dropped(), self.paths[1:]), (None, ["/v1/consumers/c"]))

    def test_a_position_covers_exactly_what_a_loop_has_been_given(self) -> None:
        events = [A, B, C, checkpoint(14, A, B, C), END]
        for order, loop, want in [
            ("commit", "changes", [A, B, C]),
            ("key", "changes", [A, B, C]),
            ("commit", "transactions", [Transaction(11, (A,)), Transaction(13, (B, C))]),
        ]:
            with self.subTest(order=order, loop=loop):
                client, got, position = self.serve(*[events] * (len(want) + 1)), [], {}
                for _ in range(len(want) + 1):
                    feed = client.read(order=order, **position)
                    got += itertools.islice(getattr(feed, loop)(), 1)
                    position = {"from_ts": feed.checkpoint, "history": feed.history}
                    feed.close()
                self.assertEqual((got, position), (want, {"from_ts": 14, "history": "h14"}))

    def test_a_position_leaves_out_a_transaction_that_was_cut_short(self) -> None:
        client = self.serve([A, B, {"type": "error", "code": "bad_request", "message": ""}], [A, B, C, checkpoint(14, A, B, C), END])
        feed = client.read()
        with self.assertRaises(Refused):
            list(feed.transactions())
        self.assertEqual(list(client.read(from_ts=feed.checkpoint, history=feed.history).changes()), [B, C])

    def test_a_position_amid_a_snapshot_goes_on_with_its_rows(self) -> None:
        client = self.serve([Row(b"a", b"1"), END], [Row(b"b", b"2"), checkpoint(10), END])
        feed = client.read(snapshot=True)
        list(feed)
        self.assertEqual(list(client.read(from_ts=feed.checkpoint, history=feed.history)), [Row(b"b", b"2"), checkpoint(10)])
        self.assertEqual([self.queries[1][name] for name in ("snapshot", "snapshot_after_base64", "history")], ["true", "YQ==", "h10"])

    def test_a_position_between_checkpoints_suits_only_its_own_feed_and_history(self) -> None:
        client = self.serve([A, END], [checkpoint(12), END])
        feed = client.read()
        list(feed)
        for other in {"prefix": "a"}, {"order": "key"}:
            with self.assertRaises(ValueError):
                client.read(from_ts=feed.checkpoint, history=feed.history, **other)
        with self.assertRaises(HistoryDiverged):
            list(client.read(from_ts=feed.checkpoint, history=feed.history))

    def test_an_acknowledgement_names_the_history_that_it_is_from(self) -> None:
        consumer = {"name": "c", "ts": "13", "lag_seconds": 0, "hold_left_seconds": 0}
        feed = self.serve([B, checkpoint(13, B), END], [consumer]).read(consumer="c")
        for _ in feed.checkpoints():
            feed.ack()
        self.assertEqual(self.bodies, [{"ts": "13", "history": "h13", "deletions": 0}])

    def test_transactions_are_whole_and_ahead_of_the_checkpoint(self) -> None:
        feed = self.serve([A, B], [A, B, C, checkpoint(14, A, B, C), END]).read()
        self.assertEqual([(t.changes, feed.checkpoint) for t in feed.transactions()], [((A,), 10), ((B, C), 10)])
        self.assertEqual(feed.checkpoint, 14)

    def test_broken_promises_are_caught(self) -> None:
        altered = Change(11, b"a", b"2")
        scripts: list[list[Any]] = [
            [checkpoint(12, A)], [altered, checkpoint(12, A)], [A, A], [checkpoint(12), A], [checkpoint(10)], [b"?\n"],
        ]  # fmt: skip
        for events in scripts:
            with self.subTest(events), self.assertRaises(BrokenFeed):
                list(self.serve([*events, END]).read())

    def test_changes_that_a_restore_has_lost_above_the_checkpoint_are_another_history(self) -> None:
        for order in "commit", "key":
            with self.subTest(order), self.assertRaises(HistoryDiverged):
                list(self.serve([A, B], [A, checkpoint(14, A), END]).read(order=order))
            with self.subTest(order), self.assertRaises(BrokenFeed):
                list(self.serve([A, B], [A, B, checkpoint(14, A, B, C), END]).read(order=order))

    def test_a_saved_position_outlives_the_loss_of_its_last_changes_with_their_ranges(self) -> None:
        for order in "commit", "key":
            feed = self.serve([A, B, SILENCE]).read(order=order)
            changes = iter(feed)
            self.assertEqual([next(changes), next(changes)], [A, B])
            saved: dict[str, Any] = {"order": order, "from_ts": feed.checkpoint, "history": feed.history}
            feed.close()
            cases: list[tuple[list[Change], list[Change]]] = [([], []), ([A], []), ([B], [C]), ([], [C])]
            for kept, later in cases:
                events = [*kept, *later, checkpoint(14, *kept, *later), END]
                with self.subTest((order, kept, later)):
                    *fresh, last = self.serve(events, accept_loss="ranges").read(**saved)
                    self.assertEqual((fresh, last), (later, checkpoint(14, A, B, *later)))
                    with self.assertRaises(HistoryDiverged):
                        list(self.serve(events, accept_loss="a restore").read(**saved))

    def test_in_commit_order_no_change_of_another_history_follows_one_that_was_lost(self) -> None:
        changes = iter(self.serve([A, B], [A, C, END]).read())
        self.assertEqual([next(changes), next(changes)], [A, B])
        self.assertRaises(HistoryDiverged, next, changes)

    def test_a_feed_that_was_cut_short_never_passes_for_complete(self) -> None:
        failed = self.serve([A, {"type": "error", "code": "bad_request", "message": "no"}]).read()
        self.assertRaises(Refused, list, failed)
        self.assertRaisesRegex(RuntimeError, "before its end", list, failed)

        client = self.serve([A, B, SILENCE], [A, B, checkpoint(14, A, B), END])
        left = client.read()
        transactions: Any = left.transactions()
        next(iter(transactions))
        getattr(transactions, "aclose" if isinstance(transactions, Blocking) else "close")()
        self.assertRaisesRegex(RuntimeError, "before its end", list, left)
        another = client.read(from_ts=left.checkpoint, history=left.history)
        self.assertEqual((list(another.transactions()), list(another)), ([Transaction(B.ts, (B,))], []))

    def test_a_second_loop_over_transactions_misses_nothing(self) -> None:
        feed = self.serve([A, B, C, checkpoint(14, A, B, C), END]).read()
        first = feed.transactions()
        self.assertEqual([t.changes for t in (next(iter(first)), *feed.transactions())], [(A,), (B, C)])

    def test_a_snapshot_is_asked_for_clearly_or_refused(self) -> None:
        for unclear in 1, "yes", b"true":
            with self.subTest(unclear), self.assertRaisesRegex(ValueError, "snapshot must be"):
                self.serve([END]).read(snapshot=unclear)

    def test_spaces_around_an_address_are_ignored(self) -> None:
        client = self.serve([A, checkpoint(11, A), END], address=" 127.0.0.1:{} ")
        self.assertEqual(list(client.read().changes()), [A])

    def test_final_errors(self) -> None:
        too_old = {"type": "error", "code": "resume_too_old", "message": "gone", "horizon": "99"}
        with self.assertRaises(ResumeTooOld) as caught:
            list(self.serve([too_old]).read())
        self.assertEqual(caught.exception.horizon, 99)
        with self.assertRaises(Unavailable):
            list(self.serve([A]).read())


class Blocking:
    """Makes an object of rangefeed.aio look like its blocking twin."""

    def __init__(self, inner: Any, loop: asyncio.AbstractEventLoop) -> None:
        self.inner, self._loop = inner, loop

    def __getattr__(self, name: str) -> Any:
        member = getattr(self.inner, name)
        if not callable(member):
            return member

        def call(*args: Any, **options: Any) -> Any:
            result = member(*args, **options)
            if inspect.isawaitable(result):
                result = self._loop.run_until_complete(result)
            return Blocking(result, self._loop) if hasattr(result, "__anext__") else result

        return call

    def __iter__(self) -> Any:
        while (item := self._loop.run_until_complete(anext(self.inner, None))) is not None:
            yield item


class AsyncFeedTest(FeedTest):
    """Holds the client for asyncio to every test above."""

    def setUp(self) -> None:
        self.loop = asyncio.new_event_loop()
        self.addCleanup(self.loop.close)
        self.addCleanup(lambda: self.loop.run_until_complete(asyncio.sleep(0.01)))  # For connections to close.
        self.client = lambda *args, **options: Blocking(aio.Client(*args, **options), self.loop)

    def test_cancelled_waits_lose_nothing_and_a_silent_node_is_still_left(self) -> None:
        client = self.serve([0.1, A, 0.1, B, SILENCE], [0.1, A, B, C, checkpoint(14, A, B, C), END], silence=0.5).inner

        async def poll() -> list[Change]:
            got: list[Change] = []
            changes, cancelled = client.read().changes(), 0
            while True:
                try:
                    got.append(await asyncio.wait_for(anext(changes), 0.02))
                except asyncio.TimeoutError:
                    cancelled += 1
                except StopAsyncIteration:
                    self.assertGreater(cancelled, 0)
                    return got

        self.assertEqual(self.loop.run_until_complete(asyncio.wait_for(poll(), 30)), [A, B, C])

    def test_a_wait_that_is_cancelled_amid_a_transaction_loses_none_of_it(self) -> None:
        feed = self.serve([B, rest := threading.Event(), C, checkpoint(14, B, C), END], silence=60).read().inner

        async def poll() -> list[Transaction]:
            transactions = feed.transactions()
            while not feed._unfinished:
                with self.assertRaises(asyncio.TimeoutError):
                    await asyncio.wait_for(anext(transactions), 0.01)
            with self.assertRaisesRegex(RuntimeError, "amid a transaction"):
                await anext(feed)
            rest.set()
            return [whole async for whole in transactions]

        self.assertEqual(self.loop.run_until_complete(poll()), [Transaction(B.ts, (B, C))])

    def test_a_loop_that_is_behind_lets_other_tasks_run(self) -> None:
        changes = [Change(11, b"%03d" % i, b"") for i in range(40)]
        feed, turns = self.serve([b"".join(map(encode, changes)), END]).read().inner, set[int]()

        async def compute() -> None:
            async for change in feed:
                self.loop.call_soon(turns.add, len(turns))
                time.sleep(0.002)

        self.loop.run_until_complete(compute())
        self.assertGreater(len(turns), len(changes) // 2)

    def test_a_feed_that_has_not_connected_leaves_an_unfinished_snapshot_guarded(self) -> None:
        client = self.serve([Row(b"a", b"1"), END], [{"name": "c", "ts": "10", "lag_seconds": 0, "hold_left_seconds": 0}])
        feed = client.read(consumer="c", snapshot=True)
        next(iter(feed))
        feed.close()
        client.inner.read(consumer="c", from_ts=feed.checkpoint, history=feed.history)
        client.ack("c", 10)
        self.assertEqual(self.paths[1:], ["/v1/consumers/c"])

    def test_there_is_no_position_until_a_node_has_accepted_the_feed(self) -> None:
        feed = self.serve().inner.read(from_ts=10, history="h10")
        self.assertRaises(AttributeError, getattr, feed, "checkpoint")

    def test_closing_ends_a_wait_and_leaves_no_task(self) -> None:
        feed = self.serve([A, SILENCE], silence=60).read().inner

        async def close_in_mid_wait() -> None:
            self.loop.call_later(0.1, feed.close)
            self.assertLessEqual(len([event async for event in feed]), 1)
            await asyncio.sleep(0.01)
            self.assertEqual(asyncio.all_tasks(), {asyncio.current_task()})

        self.loop.run_until_complete(close_in_mid_wait())
