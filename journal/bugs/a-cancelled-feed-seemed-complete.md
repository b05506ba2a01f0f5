# A cancelled feed seemed complete

**Symptom.** A loop over the Go client's `Changes` ended with no error an hour before its `Until`. Another task of its `errgroup` had failed with an error that wrapped `io.EOF`.

**Cause.** The client returns the cause with which a context was cancelled, and `io.EOF` is also how it says that a feed is complete.

**Fix.** Such a cause is returned as `context.Canceled`, with its text.

**Cost.** None.

**Test.** `TestAFeedThatIsCancelledByAnEOFDoesNotSeemComplete`.
