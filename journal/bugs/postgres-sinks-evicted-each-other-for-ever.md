# A second PostgreSQL sink could never take over from a live one

**Symptom.** In the contract suite, a second copy logged "another session of this sink is still open" for three minutes, while the
first kept reconnecting. The table stayed right. The same test had passed on a slower, busier machine.

**Cause.** The newcomer ended the old session, waited for that with `pg_terminate_backend`, which polls every 100 ms, and then tried
the lock. The old copy was back in 30 ms and had it again.

**Fix.** The newcomer joins the lock's queue in the same message that ends the old session. A copy that has been the owner waits 3 s
for the lock, and reads the progress again, before it evicts anybody.

**Test.** `TestContract/postgres/PausedWhileASecondCopyTakesOver`, unchanged.
