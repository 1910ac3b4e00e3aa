#!/usr/bin/env python3
"""Runs a `kiln` command as if the local cluster in KILN_CLUSTER were far away. It needs root, and `ip`.

    distance.py MILLISECONDS KILN ARGUMENT...

The command has a network namespace of its own, where a relay listens at each node's address. Each round
trip takes that much longer, TCP's first included. Bandwidth is not limited.
"""

import asyncio
import ctypes
import json
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import delay

CLONE_NEWNET = 0x40000000
Address = tuple[str, int]


def listen_apart(addresses: list[Address]) -> list[socket.socket]:
    """Moves this thread alone into a new namespace."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        sys.exit("cannot make a network namespace")
    subprocess.check_call("ip link set lo up".split())
    return [socket.create_server(address) for address in addresses]


async def serve(to: Address, round_trip_ms: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(asyncio.CancelledError):
        await asyncio.sleep(round_trip_ms / 1000)
        await delay.serve(to, round_trip_ms, reader, writer)


async def main(round_trip_ms: int, command: list[str]) -> int:
    nodes = json.loads(subprocess.check_output([command[0], "status", "--json"]))["nodes"]
    addresses = [(host, int(port)) for host, port in (node["address"].rsplit(":", 1) for node in nodes)]
    with ThreadPoolExecutor(1) as apart:
        for address, listener in zip(addresses, apart.submit(listen_apart, addresses).result(), strict=True):
            await asyncio.start_server(partial(serve, address, round_trip_ms), sock=listener, limit=1 << 20)
        start_s = time.monotonic()
        code = await asyncio.wrap_future(apart.submit(subprocess.call, command))
    print(f"{time.monotonic() - start_s:.2f} s at {round_trip_ms} ms", file=sys.stderr)
    return code


if __name__ == "__main__":
    sys.exit(asyncio.run(main(int(sys.argv[1]), sys.argv[2:])))
