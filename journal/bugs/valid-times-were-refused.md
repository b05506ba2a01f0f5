# Some valid times were refused

**Found by** a tester of the sinks.

**Symptom.** A `timestamp` column refused `2027-01-01t04:00:00z` and the leap second `2016-12-31T23:59:60Z`, which RFC 3339 allows. The sink stopped, and no widening could help.

**Cause.** Go's parser takes neither.

**Fix.** `parseTime` takes both. A leap second counts as the first second of the next day in UTC.

**Cost.** A column cannot tell a leap second from the second after it.

**Tests.** `TestTimesMayHaveSmallLettersOrALeapSecond`.
