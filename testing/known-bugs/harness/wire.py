"""Opens a connection to a node, and leaves it idle."""

import base64
import functools
import socket
import ssl
import struct
import tempfile
from pathlib import Path

from .base import Inconclusive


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

    def __init__(self, credential, address, version):
        host, port = address.rsplit(":", 1)
        self.pipe = tls_context(Path(credential).read_text()).wrap_socket(socket.create_connection((host, int(port)), timeout=60))
        self.pipe.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.pipe.sendall(b"KILN" + struct.pack("<HH", version, 1) + b"\0")
        _, theirs, length = struct.unpack("<4sHH", self.read(8))
        if self.read(length) != b"\0" or theirs != version:
            raise Inconclusive("the node refused the connection")

    def read(self, length):
        data = b""
        while len(data) < length:
            more = self.pipe.recv(length - len(data))
            if not more:
                raise ConnectionError("closed")
            data += more
        return data
