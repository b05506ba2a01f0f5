"""A scan whose loop writes to its transaction."""

import unittest
from unittest import mock

from rangefeed.writer import Transaction


class OwnWrites(unittest.TestCase):
    def test_each_row_is_what_get_gives_at_that_moment(self) -> None:
        txn = Transaction(mock.Mock(), 100, 60)
        txn.put("e", "before")
        txn.put("f", "before")
        txn.delete("d")
        rows = []
        with mock.patch.object(txn, "_scan_stores", return_value=((bytes([key]), b"stored") for key in b"abcdg")):
            for key, value in txn.scan():
                rows.append((key, value))
                txn.put(key + b"/copy", value)
                if key == b"a":
                    txn.put("b", "")
                    txn.delete("c")
                    txn.put("d", "back")
                    txn.put("e", "amid")
                    txn.delete("f")
        self.assertEqual(rows, [(b"a", b"stored"), (b"b", b""), (b"d", b"back"), (b"e", b"amid"), (b"g", b"stored")])
