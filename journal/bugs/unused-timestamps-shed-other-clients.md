# A client that took timestamps for nothing had all others shed

**Symptom.** While the oracle shed, a client that asked for many timestamps got nearly all the good ones. Another, which asked for 50 a second, had 98 of 100 shed.
And after a batch of 16,384 or more, nothing else was shed in that millisecond, so one client could also turn shedding off.

**Cause.** The limiter had one bucket for all clients, and the first refusal in a millisecond shed the rest of it for everybody. A large batch used up that millisecond's zone of shed timestamps.

**Fix.** Each client that has asked in the last second or two is owed half of an equal share of the rate. A request for up to 64 timestamps from one that has had less is let in whole, and charged to the
common bucket. If its millisecond is shed already, it waits for the next and is served first. Clients that get about as much as each other are owed nothing, so an honest surge is shed as before.
A client is a certificate's name on one host, or without certificates one connection. A refusal that finds the zone used up goes to the next millisecond's.

**Cost.** While the oracle sheds, a modest client's timestamp can take about a millisecond longer, up to 144 may be let in ahead of the rate, and timestamps can lead the clock by 4 ms where it was 2.

**Limits.** One that passes for many clients gets as many shares. Those who ask a control node that is not the oracle have one share between them. Larger batches are owed nothing.

**Tests.** `TestAClientThatTakesTimestampsForNothingLeavesAnotherItsShare`, `TestUnusedTimestampsTakeNothingFromOthersWhileTheOracleSheds`, `TestNoNumberOfClientsIsOwedMoreThanTheRate`,
`TestABatchThatFillsTheZoneDoesNotKeepLaterTimestampsFromBeingShed` and `TestSmallBatchesThatAreShedDoNotRunTheClockAhead`.
