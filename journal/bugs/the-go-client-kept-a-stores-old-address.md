# The Go client kept a store's old address for 15 s

**Symptom.** In `TestAStoreWhoseCopyHasTakenItsIdJoinsAgain`, a commit stalled for 13 s in about half of the runs in which the copy was stopped. Any store that came back at another address could have done the same.

**Cause.** When a request fails, TiKV's client asks control once for the store's address. If the store has yet to join again, that is the dead one. The client then sends it nothing, checks the health of the
dead address, and asks again only on a timer of 15 s. Meanwhile the store can be back, and lead ranges.

**Fix.** `client/kv` sets that timer to a second. The stock client would then make a call for each store every second, so one list of all the stores answers those questions for half a second. None of 16 runs stalled.

**Cost.** A client makes one call a second to control, in place of one for each store every 15 s. The timer is global, so it also binds a stock client that is opened later in the same process.

**Left.** A client that is opened without `client/kv` waits as before, unless it lowers `StoresRefreshInterval`. The timer is that client's own, and the wait ends by itself with nothing lost, so it is no known issue of ours.

**Test.** `TestAStoresNewAddressIsFoundSoonAndWithFewCalls`, in simulated time.
