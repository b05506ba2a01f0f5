"""Whatever may change a consumer names its count of deletions, and asks again when told another."""

import asyncio
import json
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qs, urlsplit

import rangefeed
from rangefeed import aio


class CountsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.named: list[int] = []
        self.deleted: set[str] = set()
        test = self

        class Node(BaseHTTPRequestHandler):
            def reply(self, status: int, body: object) -> None:
                text = json.dumps(body).encode() + b"\n"
                self.wfile.write(b"HTTP/1.1 %d X\r\nRangefeed-From: 1\r\nContent-Length: %d\r\n\r\n%s" % (status, len(text), text))

            def counted(self, named: int, status: int, body: object) -> None:
                test.named.append(named)
                if named != 3:
                    status, body = 409, {"error": {"code": "deletions_differ", "message": "ask again", "deletions": 3}}
                self.reply(status, body)

            def in_query(self) -> int:
                return int(parse_qs(urlsplit(self.path).query).get("deletions", ["-1"])[0])

            def do_GET(self) -> None:
                if self.path == "/v1/now":
                    self.reply(200, {"ts": "1"})
                else:
                    self.counted(self.in_query(), 200, {"type": "end"})

            def do_POST(self) -> None:
                sent = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                self.counted(sent.get("deletions", -1), 200, {"name": "billing", "ts": "1", "lag_seconds": 0, "hold_left_seconds": 0})

            def do_DELETE(self) -> None:
                """The request that is refused for its count has removed the consumer all the same."""
                test.deleted.add(urlsplit(self.path).path)
                self.counted(self.in_query(), 404, {"error": {"code": "not_found", "message": "none"}})

        server = HTTPServer(("127.0.0.1", 0), Node)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        self.address = f"127.0.0.1:{server.server_port}"

    def test_blocking_client(self) -> None:
        client = rangefeed.Client(self.address, silence=60)
        client.read(consumer="billing").close()
        client.ack("billing", 1)
        client.delete_consumer("billing")
        self.assertEqual(self.named, [0, 3] * 3)

    def test_asyncio_client(self) -> None:
        async def use(client: aio.Client) -> None:
            (await client.read(consumer="billing")).close()
            await client.ack("billing", 1)
            await client.delete_consumer("billing")

        asyncio.run(use(aio.Client(self.address, silence=60)))
        self.assertEqual(self.named, [0, 3] * 3)

    def test_a_name_of_dots_is_no_step_in_the_path(self) -> None:
        rangefeed.Client(self.address, silence=60).delete_consumer("..")
        self.assertEqual(self.deleted, {"/v1/consumers/%2E%2E"})
