"""Times Python's writer: writer.py CONTROL write|update THREADS VALUE_BYTES"""

import random
import sys
import threading
import time

from rangefeed.writer import Database, Transaction

db, verb, threads, value = Database([sys.argv[1]]), sys.argv[2], int(sys.argv[3]), b"v" * int(sys.argv[4])
counts, stop = [0] * threads, threading.Event()


def keys() -> list[str]:
    return [f"k/{random.randrange(10**7):07d}" for _ in range(2)]


def work(txn: Transaction) -> None:
    for key in keys():
        txn.get(key)
        txn.put(key, value)


def loop(index: int) -> None:
    while not stop.is_set():
        db.update(work) if verb == "update" else db.write(dict.fromkeys(keys(), value))
        counts[index] += 1


for index in range(threads):
    threading.Thread(target=loop, args=(index,)).start()
time.sleep(1)
before, cpu = sum(counts), time.process_time()
time.sleep(3)
done, cpu = sum(counts) - before, time.process_time() - cpu
stop.set()
print(f"python {' '.join(sys.argv[2:])}: {done / 3:.0f}/s, {cpu / done * 1e6:.0f} us")
