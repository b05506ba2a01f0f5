# The tutorial's test used a fixed port

**Symptom.** With four copies running on one machine, the test of the tutorial failed 4 times in 55: a store that it had
restarted never came up.

**Cause.** The test learns each port from the output, to use in place of the one on the page. Its pattern took all of
`127.0.0.1:27343` for one number that may vary, so it learnt no port, and every run restarted its store on 27343.

**Fix.** The host is matched as it stands, which leaves the port to be learnt. Four copies then passed 60 times in 60.

**Test.** `TestAPortIsLearntFromAnAddress`.
