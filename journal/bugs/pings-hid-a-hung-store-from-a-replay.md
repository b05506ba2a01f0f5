# Pings hid a hung store from a replay

**Found by** a tester of the readers' fixes, as a lead.

**Symptom.** After three failed calls, a replay, snapshot or audit could wait for half an hour on a store whose work hung, although its ranges had other leaders by then. We showed it with a store that answers only pings, and not on a real one.

**Cause.** A call ends when its connection has been silent for a time that doubles with each failure. From 16 s on that is longer than the ten seconds between pings, which a process answers even if all else hangs.

**Fix.** These calls take only every 512 bytes for a sign of life. Pings need minutes to bring so many.

**Cost.** An answer on a link of under 256 bytes a second is begun again, with a longer wait.

**Tests.** `TestPingsDoNotHideAHungStoreFromARead`.
