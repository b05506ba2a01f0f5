# Reads in the future were served, and then contradicted

**Symptom.** A read an hour ahead found nothing, and the key was then committed below it. The same held for a read 100 ms ahead.

**Cause.** Reads were the one kind of request whose timestamp was not compared with the fence.

**Fix.** A read that is over 250 ms ahead is refused like any other request. A nearer one waits until the store has heard of a fence at or above it, and only then has its leader confirmed.
The highest timestamp of all still means "the latest". A store on which reads wait takes fences at the pace of a busy one.

**Cost.** A read at a fresh timestamp waits for the next fence: up to 10 ms in a small cluster and 50 ms in a large one, and up to 76 ms for the first reads on a quiet store.
A store that hears of no fence serves no such read.

**Tests.** `TestAReadInTheFutureIsRefused` and `TestAReadJustAheadOfTheOracleIsNotContradicted`.
