"""A deletion whose outcome is unknown is not repeated, since its first copy may still arrive."""

import asyncio
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer

import rangefeed
from rangefeed import aio


class DeletionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.deletions = 0
        test = self

        class Node(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.wfile.write(b'HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\n{"ts":"1"}')

            def do_DELETE(self) -> None:
                test.deletions += 1
                if test.deletions > 1:
                    self.do_GET()

        server = HTTPServer(("127.0.0.1", 0), Node)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        self.address = f"127.0.0.1:{server.server_port}"

    def test_blocking_client(self) -> None:
        with self.assertRaises(rangefeed.Unavailable):
            rangefeed.Client(self.address).delete_consumer("billing")
        self.assertEqual(self.deletions, 1)

    def test_asyncio_client(self) -> None:
        with self.assertRaises(rangefeed.Unavailable):
            asyncio.run(aio.Client(self.address).delete_consumer("billing"))
        self.assertEqual(self.deletions, 1)
