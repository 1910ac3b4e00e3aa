#!/usr/bin/env python3
"""Passes connections from one port to another on loopback, with longer round trips. Not every kernel has netem.

delay.py FROM TO MILLISECONDS
"""

import asyncio
import sys
import time
from contextlib import suppress

FROM, TO, ROUND_TRIP_MS = map(int, sys.argv[1:])


async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(1024)

    async def read() -> None:
        with suppress(OSError):
            while data := await reader.read(1 << 20):
                await queue.put((time.monotonic() + ROUND_TRIP_MS / 2000, data))
        await queue.put((0, b""))

    reading = asyncio.create_task(read())
    with suppress(OSError):
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
            await writer.drain()
    reading.cancel()
    writer.close()


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", TO)
        await asyncio.gather(relay(reader, far_writer), relay(far_reader, writer))
    writer.close()


async def main() -> None:
    await (await asyncio.start_server(serve, "0.0.0.0", FROM)).serve_forever()


asyncio.run(main())
