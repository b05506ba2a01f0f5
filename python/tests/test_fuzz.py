"""Whatever bytes a node, a proxy or a saved position holds, the package raises only the errors that it documents.

Each test mutates a sound sample, from a fixed seed. RANGEFEED_FUZZ_INPUTS sets how often.
"""

import contextlib
import http.client
import logging
import os
import random
import re
import unittest
from collections.abc import Iterator

from rangefeed import Change, Error
from rangefeed.core import BaseFeed
from rangefeed.nodes import Nodes, failure
from rangefeed.place import Place
from rangefeed.wire import Message, pack

INPUTS = int(os.environ.get("RANGEFEED_FUZZ_INPUTS", "3000"))
ODD_VALUES = [b"null", b"true", b"-1", b"1e999", b"1.5", b'""', b'"x"', b'"-1"', b'"\\ud800"', b"[]", b"[1]", b"{}", b'"%d"' % 2**64, b"[" * 2000]
JSON_TOKEN = re.compile(rb'"[^"]*"|\d+|\{[^{}]*\}')


def mutations(*samples: bytes) -> Iterator[bytes]:
    dice = random.Random(1)
    for _ in range(INPUTS):
        data = dice.choice(samples)
        for _ in range(dice.randint(1, 3)):
            at, tokens = dice.randint(0, len(data)), list(JSON_TOKEN.finditer(data))
            if tokens and dice.random() < 0.7:
                token = dice.choice(tokens)
                data = data[: token.start()] + dice.choice(ODD_VALUES) + data[token.end() :]
            else:
                data = data[:at] + dice.randbytes(dice.randint(0, 2)) + data[at + dice.choice([0, 1, 4, len(data)]) :]
        yield data


def query(**more: str) -> dict[str, str | list[str]]:
    return {"order": "commit", "snapshot": "false", **more}


class FuzzTest(unittest.TestCase):
    def test_a_feed_gives_events_or_ends_with_an_error_of_ours(self) -> None:
        logging.disable()
        self.addCleanup(logging.disable, logging.NOTSET)
        changes = b'{"type":"change","ts":"5","op":"put","key":"k","value":"v","before_base64":"AA=="}\n'
        changes += b'{"type":"checkpoint","ts":"6","count":1,"digest":"%x","history":"h"}\n' % Change(5, b"k", b"v").digest()
        changes += b'{"type":"heartbeat","held_by":{"range":1,"store":2,"cause":"lock","txn":"3"}}\n'
        changes += b'{"type":"error","code":"resume_too_old","message":"m","horizon":"9"}\n'
        rows = b'{"type":"row","key":"k","value":"v"}\n{"type":"progress","after":"k","ranges_done":1,"ranges":1,"history":"h"}\n'
        rows += b'{"type":"checkpoint","ts":"1","count":0,"digest":"0","history":"h"}\n{"type":"end"}\n'
        for sample, options in (changes, {}), (changes, {"order": "key"}), (rows, {"snapshot": "true"}):
            for data in mutations(sample):
                feed = BaseFeed(Nodes(["a:1"], None, 1, None), query(**options), 10)
                feed._accepted({"rangefeed-from": "1"})
                with contextlib.suppress(Error, ConnectionError):
                    feed._receive(data)
                    while (event := feed._next_event()) is not None:
                        feed._pass(event)
                        self.assertIsInstance(feed.history, str)

    def test_any_reply_but_200_is_a_refusal_or_is_tried_again(self) -> None:
        for body in mutations(b'{"error":{"code":"resume_too_old","message":"m","horizon":"9"}}', b'{"error":{"code":"deletions_differ","message":"m","deletions":1}}'):
            self.assertIsInstance(failure(409, body), Error)
            self.assertIsInstance(failure(503, body), http.client.HTTPException)

    def test_a_saved_position_is_taken_or_is_a_value_error(self) -> None:
        for order in "commit", "key":
            place = Place(query(order=order, history="h"))
            place.give(Change(5, b"k", b"v"))
            for history in mutations(str(place).encode()):
                with contextlib.suppress(ValueError):
                    str(Place(query(order=order, history=history.decode("latin-1"))))

    def test_a_stores_reply_is_whole_or_an_error_of_ours(self) -> None:
        for data in mutations(pack([(2, pack([(2, b"key"), (3, b"value")])), (4, 2**40)])):
            with contextlib.suppress(Error):
                Message(data).messages(2)
        with self.assertRaises(Error):
            Message(pack([(3, b"value")])[:-1])
