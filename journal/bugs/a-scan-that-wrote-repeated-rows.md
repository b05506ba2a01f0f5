# A Go scan that wrote as it went repeated rows

`Txn.Scan` of `client/kv` copied the transaction's writes into the buffer of TiKV's client, and let that client merge them with the stores' rows.
A test by hand, whose callback used the transaction, got two wrong answers:

- A key that the callback had deleted still came. If the transaction had given it an empty value, it came with the byte that stands for one in that buffer.
- A scan inside the callback copied the newer writes into the buffer under the outer scan's iterator, which then gave one row up to five times.

`Scan` now reads only the snapshot, and merges the transaction's own keys itself. It looks each key up as it comes to it. The buffer is filled only for a two-phase commit.
`TestADBDoesTheSameInWhicheverProtocolTheClusterAsksFor` covers both cases.
