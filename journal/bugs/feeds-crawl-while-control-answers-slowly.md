# Feeds crawl while control takes over half a second to answer

**Symptom.** Six stores took 500 commits a second, and the oracle alone was put behind a link of 150 ms each way. Commits recovered within ten seconds, and capture's own lag was 0.9 s. But the consumers' checkpoints gained only about 60 ms a second, until the link was mended.

**Cause,** from reading `serve/lease.go`. A feed sends a batch only under a lease on its timeline, which lasts for 500 ms from when control was asked. If every answer takes longer than that, each batch waits for an answer of its own. A live feed's batches are a few milliseconds each.

**Still open.** A feed that has had to wait now [joins the batches that are ready](../keeping-up.md), up to a limit. That is not enough: after 22 s of the same run, the lag was 18 s, where it had been 21. We have not found what still limits it.
The oracle could also make way when its round trips to both peers are far longer than theirs to each other.
We did not build that, since an oracle that is short of cores looks the same, and [changing that one](../collapses.md) makes things worse. It does make way if most stores of its zone are slow too.
