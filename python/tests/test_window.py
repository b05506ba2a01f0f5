"""How the writer's threads wait for places and for timestamps."""

import asyncio
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from rangefeed import Overloaded, Unavailable, window
from rangefeed.channels import Unanswered
from rangefeed.stamps import Stamps, is_shed

LONG = 600.0


class Places(unittest.TestCase):
    def test_the_size_settles_where_calls_take_half_a_second_more_than_their_best(self) -> None:
        for per_second in 100, 5000:
            size = window.Size()
            size.end_round([(1, 0.01)])
            for _ in range(200):
                size.end_round([(size.places, max(size.places / per_second, 0.01))])
            self.assertAlmostEqual(size.places / per_second, 0.51, delta=0.05)

    def test_a_longer_trip_is_not_taken_for_a_queue(self) -> None:
        size = window.Size()
        size.end_round([(1, 0.01)])
        for _ in range(20):
            size.end_round([(min(size.places, 1000), 2.0)])
        self.assertGreaterEqual(size.places, 1000)

    def test_a_call_waits_for_a_place_and_one_that_is_never_left_lapses(self) -> None:
        places = window.Window(LONG)
        first = [places.enter() for _ in range(window._FIRST_PLACES)][0]
        self.assertGreater(places.enter().began - first.began, 1)

    def test_calls_that_keep_outrunning_the_window_are_refused(self) -> None:
        places, refused = window.Window(0.4), threading.Event()
        places._longest = LONG
        places.enter().room.size.end_round = lambda _: None

        def call() -> None:
            try:
                place = places.enter()
                time.sleep(0.1)
                place.leave(True)
            except Overloaded:
                refused.set()

        places.enter().room.size.places = 4
        while not refused.wait(0.005):
            threading.Thread(target=call).start()


class Timestamps(unittest.TestCase):
    def test_threads_that_wait_share_one_request(self) -> None:
        stamps, asked = Stamps(), list[int]()

        async def ask(count: int) -> int:
            asked.append(count)
            while sum(asked) + 2 * sum(map(len, stamps._waiting.values())) < 200:
                await asyncio.sleep(0.001)
            return 1000 * len(asked)

        with ThreadPoolExecutor(100) as pool:
            given = list(pool.map(lambda _: stamps.take(ask, 2, LONG, admitted=False), range(100)))
        self.assertLessEqual(len(asked), 2)
        self.assertEqual(len({ts + i for ts in given for i in (0, 1)}), 200)

    def test_a_shed_timestamp_is_given_only_to_a_reader(self) -> None:
        answers = [1 << 18, 1 << 17, 1 << 17, 1 << 17, 1 << 17]

        async def ask(_: int) -> int:
            return answers.pop()

        self.assertTrue(is_shed(Stamps().take(ask, 1, LONG, admitted=False)))
        self.assertRaises(Overloaded, Stamps().take, ask, 1, 0, admitted=True)
        self.assertEqual(Stamps().take(ask, 1, LONG, admitted=True), 1 << 18)

    def test_a_silent_oracle_is_given_up_with_the_reason(self) -> None:
        async def ask(_: int) -> int:
            raise Unanswered("no route to host", late=False)

        self.assertRaisesRegex(Unavailable, "no route to host", Stamps().take, ask, 1, 0.05, admitted=False)
