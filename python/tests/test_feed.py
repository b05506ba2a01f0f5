"""Runs the client against scripted nodes, for what a real one does rarely or never."""

import json
import logging
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from rangefeed import BrokenFeed, Change, Checkpoint, Client, ResumeTooOld, Row, Unavailable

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
            event = {"type": "checkpoint", "ts": str(ts), "count": count, "digest": f"{digest:016x}"}
        case Row(key, value):
            event = {"type": "row", "key": key.decode(), "value": value.decode()}
    return json.dumps(event).encode() + b"\n"


class FeedTest(unittest.TestCase):
    def serve(self, *connections: list[Any], **options: Any) -> Client:
        """Returns a client whose successive connections get these events."""
        script, done = list(connections), threading.Event()
        queries: list[dict[str, str]] = []
        self.queries = queries

        class Node(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                queries.append(dict(parse_qsl(urlsplit(self.path).query)))
                events = script.pop(0) if script else []
                self.send_response(200 if events else 503)
                self.send_header("Rangefeed-From", queries[-1].get("from", "10"))
                self.end_headers()
                for event in events:
                    done.wait() if event is SILENCE else self.wfile.write(encode(event))

            def log_message(self, *_: Any) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Node)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        for cleanup in (server.server_close, server.shutdown, done.set):
            self.addCleanup(cleanup)
        return Client([f"127.0.0.1:{server.server_port}"] * 2, give_up_after=1, **options)

    def test_a_stream_that_breaks_in_mid_line_resumes_without_repeats(self) -> None:
        client = self.serve([A, B, b'{"type":"cha'], [A, checkpoint(12, A), B, {"type": "new"}, C, checkpoint(14, B, C), END])
        self.assertEqual(list(client.read()), [A, B, C, checkpoint(14, A, B, C)])
        self.assertEqual(self.queries[1]["from"], "10")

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

    def test_final_errors(self) -> None:
        too_old = {"type": "error", "code": "resume_too_old", "message": "gone", "horizon": "99"}
        with self.assertRaises(ResumeTooOld) as caught:
            list(self.serve([too_old]).read())
        self.assertEqual(caught.exception.horizon, 99)
        with self.assertRaises(Unavailable):
            list(self.serve([A]).read())
