# A large value spoilt its own correction and its resend

**Found by** a tester of the Kafka sink.

**Symptom.** With Debezium's envelope, a small correction was refused for the size of `before`. A resent row of over half the limit became a letter, and was counted twice.

**Cause.** Only a delete could do without its previous value.

**Fix.** Any envelope that is too large leaves the value out of `before`, and if need be the columns from it.

**Cost.** A reader may find `before` without `value`.

**Tests.** `TestKafkaVouchesOnlyForWhatItsReadersGet/LargeValueSpoilsNeitherItsResendNorItsCorrection`.
