# A crowd of position checks timed out for ever

**Symptom.** Found by reading. After a restart of the cluster, many consumers with over 2 KiB of prefixes resumed with other keys, and most got 503 without end.
With the ten minutes that a check was allowed shrunk to one second, and scans of a quarter of that, 40 of 60 consumers had not been served after 30 s. Their scans needed under 4 s in all.

**Cause.** A check's time included its wait for one of the four slots. Once the queue was that long, each scan got its slot just before its time was up, and joined the queue again.
A plain count that took the stores over ten minutes was begun again for ever too.

**Fix.** A check has no deadline. It is given up once nobody has asked for it for ten minutes. A scan still ends if it keeps a slot for ten minutes at a stretch, so that made-up positions cannot keep the others out.

**Cost.** A consumer that goes on asking can keep a count going for longer. It could already begin one again at once.

**A second fix.** A position whose one scan needed over ten minutes was still begun again for ever. Now a scan gives up its slot after each minute, when it holds no answer, and queues to go on from where it was. Only one that the stores do not answer is ended.
`TestAScanGivesWayAfterEachTurnAndGoesOnFromThere` shows it.

**Tests.** `TestEveryOneOfManyConsumersHasTheirSharedPositionChecked`, `TestAPositionIsCheckedHoweverLongTheStoresTakeToCount` and `TestConsumersThatKeepAskingForEndlessScansCannotKeepTheSlots`.
