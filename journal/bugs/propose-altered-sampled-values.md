# `tables propose` chose types that altered the values it had sampled

**Found by** trying a public report about another tool's guessed types, dbt-labs/dbt-core#2165.

**Symptom.** The amount `"1500.123456789012345678"` became a `double`, and was rounded. The codes `"008.45"` and `"8.450"` became one decimal. `tables check` passed both.

**Cause.** A type was proposed if it would *take* every sampled value. A `double` takes any number, and every numeric type takes leading zeros.
The same mistake rounded bare numbers of over 17 digits, dropped the nanoseconds of times, moved leap seconds, and made 501 of the key `zip/00501`.

**Fix.** A type is proposed only if it *keeps* every sampled value: a bare number's value, a time's instant, and the spelling of any other string or part of a key.
A comment beside an inexact type would not have done, since proposed files are often used unread.

**Cost.** Times with nanoseconds, quoted amounts with varying decimals and padded keys now come out as `text` or `bigint`. A person who knows better can still write the narrower type.

**Tests.** `TestProposalAltersNoSampledValue`, and a fuzz test of the same name that compares with `math/big`.
