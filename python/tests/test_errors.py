"""Errors cross from a pool's worker to its parent, which hangs if it cannot rebuild one."""

import pickle
import unittest

from rangefeed import errors, outcomes

SAMPLES = [
    errors.Overloaded(),
    errors.Error("text"),
    errors.Refused("forbidden", "text"),
    errors.ResumeTooOld("text", 7),
    errors.HistoryDiverged("text"),
    errors.DataLost("text", [errors.Loss("id", 1, 2, "restore")]),
    errors.DeletionsDiffer("text", 3),
    errors.BrokenFeed("text"),
    errors.Unavailable("text"),
    outcomes.Aborted("text", retryable=False),
    outcomes.Unknown("text"),
]


def family(kind: type) -> set[type]:
    return {kind}.union(*map(family, kind.__subclasses__()))


class ErrorsTest(unittest.TestCase):
    def test_every_kind_has_a_sample(self) -> None:
        self.assertEqual({type(sample) for sample in SAMPLES}, family(errors.Error))

    def test_every_kind_passes_to_another_process(self) -> None:
        for sample in SAMPLES:
            with self.subTest(type(sample).__name__):
                copy = pickle.loads(pickle.dumps(sample))
                self.assertEqual((type(copy), copy.args, vars(copy)), (type(sample), sample.args, vars(sample)))
