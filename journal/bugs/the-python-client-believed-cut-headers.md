# The Python client believed headers that were cut short

**Symptom.** A connection that broke within the first reply's headers made the blocking client resume from a truncated timestamp such as 47, and hand out
changes from before `from_ts`. At other offsets it raised a false `HistoryDiverged`, or lost its history.

**Cause.** `http.client` takes the end of the connection for the end of the headers.

**Fix.** A line without its newline is a broken connection, which is tried again.

**Cost.** None that we know of, beyond one check for each line of a reply's headers.

**Test.** `python/tests/test_cut_headers.py`, which cuts at every offset.
