# A restart put off an hourly sink's next commit by a whole hour

**Symptom.** Found by reading, while deciding how much lag a healthy sink may have. With `--interval 1h`, a sink that was restarted or lost its
connection after 50 minutes fell 110 minutes behind. One that was restarted every 50 minutes never committed at all.

**Cause.** The interval was counted from the start of the connection.

**Fix.** A commit is also due once the feed is a whole interval past the stored checkpoint.

**Test.** `TestHourlySinkThatIsRestartedStillCommitsEveryHour`.
