# `OnceFor` confirmed another request at the horizon

**Found by** a tester of the core. A key was used with other content just as the horizon passed its first commit, and `OnceFor` returned that commit.

**Cause.** It took the absence of both markers of the content to mean that the first request had none. Its own comment said that the horizon could remove them.

**Fix.** It then looks for the key again, and fails if that has gone too.

**Test.** `TestOnceForConfirmsNoOtherRequestAsTheHorizonPassesTheFirst`.

**A tester of the fix** found a way with no race. A repeat that wrote nothing still committed its lock on the key, which then outlasted the first request's markers. A repeat now takes no lock, as `TestARepeatDoesNotCommitItsKeyAgain` shows.
