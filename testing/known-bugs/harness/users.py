"""Local clusters with several users, and a client that stores packs of its own making. It needs the `blake3` package."""

import os
import struct
import time
from pathlib import Path

from blake3 import blake3

from .base import Inconclusive
from .local import LocalCluster
from .wire import Wire, blob, seq, var

GUEST = Path(__file__).with_name("users.rs").read_text()


class SharedCluster(LocalCluster):
    def set_up(self, *settings, nodes=4, disk="1GiB"):
        self.up("--nodes", nodes, "--slots", 2, "--memory", "1GiB", "--disk-budget", disk, *[f"--set={it}" for it in settings])
        for user in "alice", "mallory":
            self.kiln("cluster", "add-user", user, "-o", self.path(user))
        status = self.json("status")
        self.nodes = {node["name"]: node["address"] for node in status["nodes"]}
        self.leaders = [self.nodes[shard["leader"]] for shard in status["shards"]]

    def wire(self, user, address, bulk=False):
        return Wire(self.path(user, "credential.pem"), address, bulk)


def keyed(key, data):
    return blake3(data, key=key).digest()


def derive(context, data=b""):
    return blake3(data, derive_key_context=context).digest()


CHUNK_KEY, TREE_KEY = derive("kiln 2027-01 chunk"), derive("kiln 2027-01 tree")


def chunk(data):
    """A record: its hash, the checksum of its links, and its bytes."""
    return keyed(CHUNK_KEY, data), 0, data


LINKS = {}


def folder(entries):
    """A folder's record. Each entry is (name, is_folder, hash, length, pack), in order of name."""
    body = b"\1" + seq(
        [
            blob(name.encode()) + bytes([is_folder]) + digest + var(length) + b"\0" * (not is_folder)
            for name, is_folder, digest, length, _ in entries
        ]
    )
    packs = sorted({entry[4] for entry in entries})
    links = seq(packs) + blob(bytes(packs.index(entry[4]) for entry in entries))
    digest = keyed(TREE_KEY, body)
    links_sum = int.from_bytes(keyed(digest, links)[:8], "big") | 1
    LINKS[body + links + struct.pack("<Q", links_sum)] = [entry[4] for entry in entries]
    return digest, links_sum, body + links + struct.pack("<Q", links_sum)


def contents(records, refs=()):
    """A pack, less its id."""
    slots, data = [], bytearray()
    for digest, links_sum, record in sorted(records):
        slots.append(digest + var(links_sum) + var(len(data)) + var(len(record)))
        data += record
    return b"\3" + var(len(data)) + seq(sorted(refs)) + seq(slots) + b"\0" + blob(bytes(data))


class Upload:
    """An upload's secret, and the ids of packs that it owns."""

    def __init__(self, has_one_key=True):
        """Equal packs get different ids only if each has a key of its own."""
        self.key = os.urandom(32) if has_one_key else None
        self.ids, self.keys = {}, {}

    def bind(self, number, make, copies=3):
        """Gives pack `number` the id that is its hash. `make(id)` returns its records. Returns them."""
        draft, hashed, at = os.urandom(16), self.keys.setdefault(number, self.key or os.urandom(32)) + bytes([copies]), 0
        for digest, links_sum, record in sorted(make(draft)):
            links = b"\1" + seq([b"\0" if it == draft else b"\1" + it for it in LINKS[record]]) if links_sum else b"\0"
            hashed += digest + var(at) + var(len(record)) + links
            at += len(record)
        self.ids[number] = derive("kiln 2027-01 pack id", hashed)[:16]
        return make(self.ids[number])

    def id(self, number):
        return self.ids[number]

    def keep(self, wire, number, pack):
        """Stores a pack on one node, and says whether the node took it."""
        reply = wire.call("store.keep", self.id(number) + pack + b"\1" + self.keys.get(number, self.key))
        self.refusal = reply
        return reply is not None and reply[0] == 0


def handle_bytes(is_folder, digest, length):
    return bytes([is_folder]) + var(length) + digest


def handle_text(is_folder, digest, length):
    return f"{'tree' if is_folder else 'blob'}-{digest.hex()}-{length}"


def commit(wire, handle, pack, pin_ms=86_400_000):
    """Has a node verify an upload and name it, as `kiln put` does at its end."""
    for _ in range(40):
        reply = wire.call("store.commit", handle + pack + (b"\1" + var(pin_ms) + var(2**64 - 1) if pin_ms else b"\0") + b"\0")
        if reply == b"\0":
            return
        time.sleep(0.25)
    raise Inconclusive(f"the upload was not committed: {reply}")
