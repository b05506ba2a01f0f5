# A slow link carried an answer four times

`TestRowsCrossALinkOnWhichOneAnswerOutlastsTheLongestTimeout` took 4.56 s for a row that needs one, and failed once on busy cores.

A store whose work hangs still answers pings, so a reader of history counted a store as heard only after each 512 bytes. The test's link needs 128 ms for those.
The calls with timeouts of 20, 40 and 80 ms were given up while their answers were arriving, and each answer still had to cross the link before the fourth.

Fewer bytes would let pings hide a stuck store. So the connection now follows the headers of HTTP/2 frames, or of TLS records, and counts every byte of one that is no ping or window update.
Under TLS only the length is visible, so short records still count by the 512 bytes. The test takes 1.2 s, and its limit is now 3 s of the link's time in place of 5.
