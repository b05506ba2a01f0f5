# An OAuth provider that came back seemed to refuse the Kafka sink

**Symptom.** `TestKafkaOverTLSWithEachWayOfLoggingIn` failed once in CI. Its provider answered 503 for a while, and as it came back the sink exited with `invalid_client`, although its secret was right.

**Cause.** Until a login has worked, the OAuth library sends the secret in the header and, on any failure, again in the body. It reports only the second answer. The first got the 503, and the second a refusal, since this provider takes only the header. A refusal ends the sink.

**Fix.** The sink tries the two ways itself, and takes itself to be refused only if both are. It then keeps to the one that has worked, as the library did.

**Cost.** A provider that answers one way with some other error, and refuses the other, now has the sink try again and log that error, where it exited.

**Test.** `TestOnlyAProviderThatRefusesTheSecretEndsTheSink` fails every subset of the first five requests, for providers of both kinds. No such outage may end the sink, and a secret that is then revoked must. The test that showed it is unchanged.
