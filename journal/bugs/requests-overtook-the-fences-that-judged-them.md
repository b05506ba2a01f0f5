# Requests overtook the fences by which they were judged

**Symptom.** Found by reading. A store whose inbox was more than 250 ms behind could abort an honest transaction, saying
that its timestamp lay in the future.

**Cause.** A timestamp far ahead of the latest fence is refused after two more fences, because the second must have been
asked for after the request came. But fences waited in the inbox, and requests did not, so both could be old.

**Fix.** The latest fence reaches the loop together with the requests.

**Test.** `TestFencesDoNotWaitInTheInboxWhileRequestsPassThem`.
