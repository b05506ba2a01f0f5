"""The writer's routing, against nodes that answer from a script."""

import itertools
import unittest
from unittest import mock

from rangefeed.stores import Patience, Stores
from rangefeed.wire import Message, pack


class Routing(unittest.TestCase):
    def test_a_control_node_that_keeps_naming_an_old_leader_is_left(self):
        def send(address, method, request, seconds):
            if method.endswith("/GetRegion"):
                return Message(pack([(2, pack([(1, 7)]))]))
            if method.endswith("/GetStore"):
                return Message(pack([(2, pack([(2, b"old" if address == "cut-off" else b"new")]))]))
            return Message(pack([(1, pack([(1, b"not the leader")]))]) if address == "old" else b"")

        stores = Stores(["cut-off", "sound"], None)
        stores._send, stores._lines.offered_by = send, lambda _: False
        with mock.patch("rangefeed.stores.time") as clock:
            clock.monotonic.side_effect = (tenths / 10 for tenths in itertools.count())
            place, _ = stores.call("KvGet", b"k", lambda _: [], Patience(30))
        self.assertEqual(place.address, "new")
