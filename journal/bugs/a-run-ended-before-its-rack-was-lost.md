# A run of `verify` ended before its rack was lost

**Found by** a developer, on a very crowded machine.

**Symptom.** `TestPromisesHold/lost_racks` failed once with "no rack was lost". No promise was broken.

**Cause.** The fault first waits until every range has been seen on three racks, for up to the run's patience of two minutes. The run itself ended after 40 s, and a fault that has not begun by then is left out.

**Fix.** A run that is to lose a rack goes on, with its load, until it has. Its patience bounds that, and the test still fails if none was lost.

**Cost.** None, unless the run would have failed.

**Tests.** `TestARunThatIsToLoseARackDoesNotEndBeforeItHas`. `rangefeed verify --faults rack-loss,reshape --stores 6 --racks 3 --duration 1s` now loses one.
