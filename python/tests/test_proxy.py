"""An audit through a proxy, which may send each new connection to another node."""

import asyncio
import itertools
import json
import logging
import threading
import unittest
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rangefeed import Client, Sum, aio

logging.getLogger("rangefeed").disabled = True


class ProxyTest(unittest.TestCase):
    def audit(self, address: str) -> Sum:
        return Client(address, silence=0.1).audit(1, 2)

    def serve(self, nodes: Iterator[str], probes: dict[str, int]) -> str:
        """Each connection gets the next node. One answers an audit once there have been so many later connections."""
        arrived, connections, ended = threading.Condition(), [0], [False]

        class Node(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def setup(self) -> None:
                super().setup()
                with arrived:
                    connections[0] += 1
                    self.node, self.number = next(nodes), connections[0]
                    arrived.notify_all()

            def do_GET(self) -> None:
                if self.path != "/healthz":
                    with arrived:
                        arrived.wait_for(lambda: ended[0] or connections[0] >= self.number + probes[self.node])
                body = json.dumps({"count": len(self.node), "digest": "ff"}).encode()
                head = f"Rangefeed-Node: {self.node}\r\nConnection: {self.headers.get('Connection', 'keep-alive')}\r\nContent-Length: {len(body)}"
                self.wfile.write(b"HTTP/1.1 200 OK\r\n%s\r\n\r\n%s" % (head.encode(), body))

        def end() -> None:
            with arrived:
                ended[0] = True
                arrived.notify_all()

        server = ThreadingHTTPServer(("127.0.0.1", 0), Node)
        server.handle_error = lambda *_: None  # The client hangs up when it likes.
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        for cleanup in (server.server_close, server.shutdown, end):
            self.addCleanup(cleanup)
        return f"127.0.0.1:{server.server_port}"

    def test_a_node_is_left_once_only_others_answer_at_its_address(self) -> None:
        address = self.serve(itertools.chain(["paused"], itertools.repeat("up")), {"paused": 50, "up": 0})
        self.assertEqual(self.audit(address).count, len("up"))

    def test_a_long_audit_ends_though_its_node_is_never_the_one_that_answers(self) -> None:
        address = self.serve((f"{i:04}" for i in itertools.count()), {f"{i:04}": 7 for i in range(1000)})
        self.assertEqual(self.audit(address), Sum(4, 255))


class AsyncProxyTest(ProxyTest):
    def audit(self, address: str) -> Sum:
        return asyncio.run(aio.Client(address, silence=0.1).audit(1, 2))
