# A paused worker blocked an edit, and all readers behind it

**Found by** an outside test of the ledger.

**How it showed.** A worker was paused as it began a transaction of its background checks. The next edit of the columns waited for it, and every reader waited behind the edit.

**Cause.** An edit ended the sessions that held a lane's lock, and a check locks the tables several round trips before it takes that.

**Fix.** Each checking session takes a shared lock as it opens, and an edit ends all that hold it.

**Test.** `TestAnEditDoesNotWaitForACheckThatStandsStill`.
