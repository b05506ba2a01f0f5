# `verify` could not settle a long transaction that the horizon had overtaken

**Symptom.** A run with sharded capture (seed 102) failed `recovers`, because one unknown outcome was never settled. No answer was wrong.

**Cause.** The fault was the test's. A long transaction's commit was cut off, and by then the horizon had passed its start. A store that finds neither a lock nor a commit of such a transaction used to say that it had rolled back,
which is false if the commit has been collected. It now says that the outcome is no longer known. `verify` had relied on the old answer, and asked again for ever.

**Fix.** `verify` keeps the horizon below any commit timestamp that is in doubt, so it knows what the store cannot. It takes that answer as an abort, as it took the old one, and then holds every feed and read to that.
It does so only for a start that the horizon may have passed.

**Cost.** None.

**Tests.** `TestAStoreMayHaveForgottenOnlyWhatTheHorizonMayHavePassed`, and the runs of `integration/faults`.
