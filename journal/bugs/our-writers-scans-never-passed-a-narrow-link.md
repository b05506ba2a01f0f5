# Our writers' scans never passed a narrow link

**Found by** a tester of the fixes.

**Symptom.** At 40 Mbit/s, `rangefeed.writer` gave up on every scan of 256 values of 400 KiB, although it could read and write each. `Transaction.java` did the same on a narrower link.

**Cause.** A page had 256 rows whatever their size, and shrank only if the store refused it. Each try that ran out of time asked for the same page again.

**Fix.** Each further try asks for an eighth of the rows, and the size of a page's rows sets the next page to about 1 MiB.

**Cost.** A scan of rows over 4 KiB takes more requests, and a page that is repeated for any other reason is shorter.

**Tests.** `python/tests/test_writer.py`. `TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal` has both writers shrink their pages, but no test puts Java behind a narrow link.
