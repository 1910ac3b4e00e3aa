"""The calls to Kiln: the real ones in a WebAssembly task, and stand-ins anywhere else."""

import struct
import sys

if sys.platform == "wasi":
    from _kiln import *  # noqa: F403
    from _kiln import describe as digest  # noqa: F401
    from _kiln import mount as save  # noqa: F401

    def pack(ids):
        return struct.pack(f"<{len(ids)}I", *ids)

else:
    from ._outside import *  # noqa: F403
