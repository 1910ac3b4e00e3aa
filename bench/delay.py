#!/usr/bin/env python3
"""Passes connections from one port to another on loopback, with longer round trips. Not every kernel has netem.

delay.py FROM TO MILLISECONDS
"""

import asyncio
import sys
import time
from contextlib import suppress
from functools import partial


async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, round_trip_ms: int) -> None:
    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(1024)

    async def read() -> None:
        with suppress(OSError):
            while data := await reader.read(1 << 20):
                await queue.put((time.monotonic() + round_trip_ms / 2000, data))
        await queue.put((0, b""))

    reading = asyncio.create_task(read())
    with suppress(OSError):
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
            await writer.drain()
    reading.cancel()
    writer.close()


async def serve(to: tuple[str, int], round_trip_ms: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        far_reader, far_writer = await asyncio.open_connection(*to)
        await asyncio.gather(relay(reader, far_writer, round_trip_ms), relay(far_reader, writer, round_trip_ms))
    writer.close()


async def main(port: int, to: int, round_trip_ms: int) -> None:
    server = await asyncio.start_server(partial(serve, ("127.0.0.1", to), round_trip_ms), "0.0.0.0", port)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
