"""Commits each argument after the first as one transaction, "key=value,key=value",
with the stock TiKV client. Then prints what a scan of the prefix "python/" reads back."""

import os
import sys

from tikv_client import TransactionClient

client = TransactionClient.connect(sys.argv[1].split(","))
for writes in sys.argv[2:]:
    txn = client.begin(pessimistic=False)
    for write in writes.split(","):
        key, value = write.encode().split(b"=", 1)
        txn.put(key, value)
    txn.commit()

snapshot = client.snapshot(client.current_timestamp(), pessimistic=False)
for key, _ in snapshot.scan(b"python/", b"python0", limit=1000):
    print(f"{key.decode()}={snapshot.get(key).decode()}")

# The client's own threads can crash the interpreter while it shuts down.
sys.stdout.flush()
os._exit(0)
