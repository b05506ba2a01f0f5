"""Runs a worker against a scripted node."""

import json
import logging
import os
import socket
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from unittest import mock

from rangefeed import Client

logging.getLogger("rangefeed").disabled = True


class WorkerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.reports = reports = threading.Semaphore(0)

        class Node(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps({"epoch": "1", "owns": [], "yield": False, "from": "0", "slots": "", "snapshot": False}).encode())
                reports.release()

            def log_message(self, *_: Any) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Node)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        self.port = server.server_port

    def test_reports_do_not_wait_for_the_name_server(self) -> None:
        look_up, names = socket.getaddrinfo, list[str]()

        def noted(host: str, *args: Any, **options: Any) -> Any:
            names.append(host)
            return look_up("127.0.0.1", *args, **options)

        with mock.patch("socket.getaddrinfo", noted), Client(f"captures:{self.port}", silence=60).join("eta"):
            for _ in range(3):
                self.assertTrue(self.reports.acquire(timeout=60))
        self.assertEqual(names.count("captures"), 1)

    def test_a_worker_says_so_if_it_is_used_after_a_fork(self) -> None:
        with Client(f"127.0.0.1:{self.port}").join("eta") as worker, mock.patch("os.getpid", return_value=os.getpid() + 1):
            self.assertRaisesRegex(RuntimeError, "after the fork", next, worker)
