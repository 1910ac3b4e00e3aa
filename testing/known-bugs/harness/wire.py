"""A client that speaks Kiln's wire protocol itself."""

import base64
import functools
import socket
import ssl
import struct
import tempfile
from pathlib import Path

from .base import Inconclusive


def var(n):
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out + bytes([n]))


def blob(data):
    return var(len(data)) + data


def seq(items):
    return var(len(items)) + b"".join(items)


@functools.cache
def tls_context(credential: str) -> ssl.SSLContext:
    """`credential` is the text of a credential's file."""
    certificates, key = credential.split("-----BEGIN PRIVATE KEY-----")
    # OpenSSL reads only the first version of PKCS #8.
    key = b"\x30\x2e\x02\x01\x00" + base64.b64decode(key.split("-----")[0])[5:48]
    own = certificates[certificates.index("-----BEGIN CERTIFICATE", 10) :]
    own += f"-----BEGIN PRIVATE KEY-----\n{base64.b64encode(key).decode()}\n-----END PRIVATE KEY-----\n"
    with tempfile.NamedTemporaryFile("w") as file:
        file.write(own)
        file.flush()
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        tls.load_cert_chain(file.name)
    return tls


class Wire:
    """One connection in Kiln's wire protocol, with a user's own credential."""

    def __init__(self, credential, address, bulk, versions=range(4, 12)):
        tls = tls_context(Path(credential).read_text())
        host, port = address.rsplit(":", 1)
        for version in versions:
            self.pipe = tls.wrap_socket(socket.create_connection((host, int(port)), timeout=60))
            self.pipe.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.pipe.sendall(b"KILN" + struct.pack("<HH", version, 1) + bytes([bulk]))
            _, theirs, length = struct.unpack("<4sHH", self.read(8))
            if self.read(length) == b"\0" and theirs == version:
                self.count = 0
                return
        raise Inconclusive("the node refused the connection")

    def read(self, length):
        data = b""
        while len(data) < length:
            more = self.pipe.recv(length - len(data))
            if not more:
                raise ConnectionError("closed")
            data += more
        return data

    def send(self, method, request):
        self.count += 1
        body = blob(method.encode()) + request
        self.pipe.sendall(struct.pack("<IBQ", len(body), 0, self.count) + body)

    def reply(self):
        """The next reply's body, or None if the node answered with an error of the network layer."""
        while True:
            length, kind, _ = struct.unpack("<IBQ", self.read(13))
            body = self.read(length)
            if kind in (1, 2):
                return body if kind == 1 else None

    def call(self, method, request):
        self.send(method, request)
        return self.reply()
