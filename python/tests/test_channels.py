"""The writer's connections, against a node that accepts them and never answers."""

import os
import socket
import unittest
import warnings
from concurrent.futures import ThreadPoolExecutor

from rangefeed.channels import Channels, Unanswered
from rangefeed.writer import Database


class SilentNode(unittest.TestCase):
    def setUp(self) -> None:
        self.node = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(self.node.close)
        self.node.settimeout(60)
        self.channels = Channels(None)

    def call(self, seconds: float) -> Unanswered:
        with self.assertRaises(Unanswered) as raised:
            self.channels.call(f"127.0.0.1:{self.node.getsockname()[1]}", "/pdpb.PD/Tso", b"", seconds)
        return raised.exception

    def test_a_fork_waits_for_no_call_and_the_child_makes_its_own(self) -> None:
        with ThreadPoolExecutor() as threads, warnings.catch_warnings():
            warnings.simplefilter("ignore", DeprecationWarning)
            parents = threads.submit(self.call, 9)
            with self.node.accept()[0]:
                if not (child := os.fork()):
                    try:
                        os._exit(0 if self.call(0.2).late else 1)
                    finally:
                        os._exit(2)
                self.assertEqual(os.waitpid(child, 0)[1], 0)
                self.assertFalse(parents.done())
            self.assertFalse(parents.result().late)

    def test_a_connection_is_closed_once_its_call_has_run_out(self) -> None:
        self.assertTrue(self.call(2).late)
        with self.node.accept()[0] as connection, connection.makefile("rb") as sent:
            connection.settimeout(60)
            self.assertTrue(sent.read().startswith(b"PRI * HTTP/2.0"))

    def test_a_bad_address_is_refused_at_once(self) -> None:
        for address in "", "http://127.0.0.1:7400", "127.0.0.1:7400,127.0.0.1:7401", "127.0.0.1:port":
            with self.subTest(address), self.assertRaisesRegex(ValueError, "is not an address"):
                Database([address])
