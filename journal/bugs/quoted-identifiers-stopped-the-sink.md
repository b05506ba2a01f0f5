# Quoted identifiers stopped the PostgreSQL sink

**Symptom.** With `quote_all_identifiers` on, the sink refused to start on the tables that it had just created.

**Cause.** It compares the names of types with those that `format_type` gives, which then puts some in quotes.

**Fix.** Its own sessions turn the setting off. That costs nothing.

**Test.** `TestServerThatQuotesAllIdentifiersIsAccepted`.
