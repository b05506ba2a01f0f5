"""Times the HTTP gateway: gateway.py CAPTURE_PID id|plain CONNECTIONS VALUE_BYTES. Its CPU includes the feed's share."""

import asyncio
import json
import random
import sys
from pathlib import Path

done = 0


def cpu() -> float:
    fields = Path(f"/proc/{sys.argv[1]}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / 100


async def loop() -> None:
    global done
    reader, writer = await asyncio.open_connection("127.0.0.1", 7500)
    while True:
        request: dict[str, object] = {"put": [{"key": f"k/{random.randrange(10**7):07d}{end}", "value": "v" * int(sys.argv[4])} for end in "ab"]}
        if sys.argv[2] == "id":
            request["id"] = f"{random.getrandbits(64):x}"
        body = json.dumps(request)
        writer.write(f"POST /v1/txn HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        reply = await reader.readuntil(b"}\n")
        done += reply.startswith(b"HTTP/1.1 200")


async def main() -> None:
    loops = [asyncio.create_task(loop()) for _ in range(int(sys.argv[3]))]
    await asyncio.sleep(1)
    before, spent = done, cpu()
    await asyncio.sleep(3)
    print(f"http {' '.join(sys.argv[2:])}: {(done - before) / 3:.0f}/s, {(cpu() - spent) / (done - before) * 1e6:.0f} us")
    for each in loops:
        each.cancel()


asyncio.run(main())
