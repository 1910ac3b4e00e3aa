#!/usr/bin/env python3
"""A new client uploads to a cluster of the release before.
OLD_KILN names that release's program. --control: the client is of that release too."""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

OLD = os.path.abspath(os.environ["OLD_KILN"])
CLIENT = OLD if "--control" in sys.argv[2:] else os.path.abspath(sys.argv[1])

with tempfile.TemporaryDirectory(prefix="kiln-show-") as top:
    os.environ.update(HOME=top, KILN_CLUSTER=f"{top}/cluster")
    file = Path(top, "file")
    file.write_text("hello\n")
    try:
        subprocess.run([OLD, "cluster", "up", "--slots", "1", "--disk-budget", "2GiB"], check=True)
        put = subprocess.run([CLIENT, "put", file, "--json", "--timeout", "4s"], capture_output=True)
    finally:
        subprocess.run([OLD, "cluster", "down"])
code = json.loads(put.stdout).get("error", {}).get("code")
print(f"put's error: {code}")
sys.exit(code not in (None, "version_mismatch"))
