# A transfer to any follower was refused

**Symptom.** On real stores, among concurrent splits and moves, a transfer with no store named answered 409: "range
98 no longer has a replica on store 5".

**Cause.** It had chosen that follower. Its key then split off into a new range, which another request reached
first and moved.

**Fix.** A request that is overtaken like this chooses again.

**Test.** `TestConcurrentRequestsAllTakeEffectOnRealStoresUnderWrites`, which failed once in five runs.
