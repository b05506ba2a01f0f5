# A refusal in a worker hung Python's process pool

**Finder.** A tester of the clients.

**Symptom.** When a worker of `multiprocessing.Pool` let `ResumeTooOld` propagate, `pool.map` never returned.

**Cause.** Python rebuilds an exception by calling its class with its `args`. Four of ours take other arguments than those, so the parent's thread for results died. An earlier fix had covered only `Unknown`.

**Fix.** The base class `Error` is rebuilt without `__init__`, with its attributes. That costs nothing.

**Test.** `python/tests/test_errors.py`, which `TestPythonPackageIsTypedAndPassesItsOwnTests` runs. It fails if a new kind of error has no sample.
