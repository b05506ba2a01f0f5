"""The writer's connections, against a node that accepts them and never answers."""

import os
import socket
import subprocess
import sys
import threading
import time
import unittest
import warnings
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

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

    def test_each_address_of_a_name_is_tried(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as other:
            found = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", node.getsockname()) for node in (self.node, other)]
            with mock.patch("socket.getaddrinfo", return_value=found):
                for _ in found:
                    self.assertRaises(Unanswered, self.channels.call, "control:7400", "/pdpb.PD/Tso", b"", 2)
            for node in self.node, other:
                node.settimeout(5)
                node.accept()[0].close()

    def test_a_name_is_dialled_at_exit_and_with_no_import_that_a_fork_could_cut(self) -> None:
        program = f"""if True:
            import atexit, contextlib, sys
            from rangefeed.channels import Channels, Unanswered
            def call():
                before = set(sys.modules)
                with contextlib.suppress(Unanswered):
                    Channels(None).call("localhost:{self.node.getsockname()[1]}", "/pdpb.PD/Tso", b"", 2)
                print(*set(sys.modules) - before)
            atexit.register(call)"""
        self.assertEqual(subprocess.check_output([sys.executable, "-c", program]).strip(), b"")
        self.node.accept()[0].close()

    def test_no_child_is_forked_amid_a_look_up(self) -> None:
        inside, held = threading.Event(), threading.Lock()

        def getaddrinfo(*_: object, **__: object) -> None:
            with held:
                inside.set()
                time.sleep(0.05)
            raise socket.gaierror

        with mock.patch("socket.getaddrinfo", getaddrinfo), mock.patch("rangefeed.resolver._FORK_WAIT_SECONDS", 60), ThreadPoolExecutor() as threads:
            threads.submit(self.channels.call, "control:7400", "/pdpb.PD/Tso", b"", 9)
            inside.wait()
            if not (child := os.fork()):
                os._exit(held.locked())
            self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_a_bad_address_is_refused_at_once(self) -> None:
        for address in "", "http://127.0.0.1:7400", "127.0.0.1:7400,127.0.0.1:7401", "127.0.0.1:port":
            with self.subTest(address), self.assertRaisesRegex(ValueError, "is not an address"):
                Database([address])
