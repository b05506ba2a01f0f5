# A surge of lasting transactions was not shed

**Symptom.** With 500 transactions beginning each second and 4,096 open, a store refused most writers by itself, and told the oracle of no delay. That happened only if they asked for a long time to live, as TiKV's Java client does.

**Cause.** [An old crowd has nobody shed](a-crowd-of-one-client-stopped-others.md), and a lasting transaction counted as old after two seconds, where others take ten.

**Fix.** It counts as old so soon only while fewer than about 200 are opened each second, which could not make half a crowd in ten seconds either.

**Cost.** None that is new: a hostile writer at that rate could already ask for less time.

**Test.** `TestASurgeOfLastingTransactionsIsShedLikeAnyOther`.
