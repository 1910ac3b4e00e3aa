#!/usr/bin/env python3
"""See README.md. Run it in a PID namespace of its own.

Usage: show.py KILN [--control]
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

KILN, CONTROL = os.path.abspath(sys.argv[1]), "--control" in sys.argv[2:]
TMP = Path(tempfile.mkdtemp(prefix="kiln-show-")).resolve()
HERE = TMP / "project"
ENV = {
    name: it
    for name, it in os.environ.items()
    if not name.startswith(("KILN_", "PYTHON"))
}
ENV |= {
    "KILN_CLUSTER": f"{TMP}/cluster",
    "KILN_WEB": "off",
    "XDG_STATE_HOME": f"{TMP}/state",
    "XDG_CACHE_HOME": f"{TMP}/cache",
}
ENV |= {"PATH": f"{TMP}/bin:{os.environ['PATH']}", "PYTHONDONTWRITEBYTECODE": "1"}


class Inconclusive(Exception):
    pass


def write(files):
    for name, text in files.items():
        (HERE / name).parent.mkdir(parents=True, exist_ok=True)
        (HERE / name).write_text(text)


def run(*words, check=True):
    done = subprocess.run(
        [*map(str, words)],
        cwd=HERE,
        env=ENV,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=150,
    )
    if check and done.returncode:
        raise Inconclusive(
            f"{words[:4]} failed: {(done.stdout + done.stderr)[-500:]!r}"
        )
    return done


def set_up(native):
    for folder in (HERE, TMP / "bin", TMP / "cache/kiln"):
        folder.mkdir(parents=True)
    (TMP / "bin/kiln").symlink_to(KILN)
    # Borrow the interpreter that is built already. Images and indexes are this run's own.
    for it in Path(
        os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "kiln"
    ).glob("*"):
        if it.name not in ("python-images", "indexes"):
            (TMP / "cache/kiln" / it.name).symlink_to(it)
    run(
        KILN,
        "cluster",
        "up",
        "--nodes",
        1,
        "--slots",
        3,
        "--memory",
        "17GiB",
        "--disk-budget",
        "8GiB",
        *["--native"] * native,
    )
    if native:
        run(sys.executable, "-m", "venv", "--without-pip", ".venv")
        write({"pyproject.toml": '[tool.kiln.images.art]\nvenv = ".venv"\n'})


def build_guest():
    """GUEST_WASM may name one that is built already."""
    if built := os.environ.get("GUEST_WASM"):
        return built
    env = {**os.environ, "KILN_WEB": "off"}
    subprocess.run(
        [KILN, "new", TMP / "guest"], check=True, capture_output=True, env=env
    )
    (TMP / "guest/src/lib.rs").write_text(GUEST)
    if subprocess.run(
        [KILN, "build", TMP / "guest", "-o", TMP / "guest.wasm"],
        capture_output=True,
        env=env,
    ).returncode:
        raise Inconclusive("the guest did not build")
    return TMP / "guest.wasm"


GUEST = r"""
#[derive(serde::Serialize, serde::Deserialize, Debug, PartialEq)]
#[serde(tag = "t", content = "c")]
enum A { Cook { level: Option<u32> } }
#[kiln::task]
async fn a(x: A) -> String { format!("{x:?}") }
"""


def main():
    set_up(native=False)
    given = (
        '{"c":{"levle":3},"t":"Cook"}' if CONTROL else '{"t":"Cook","c":{"levle":3}}'
    )
    done = run(KILN, "run", build_guest(), "a", given, check=False)
    if done.returncode:
        return (
            (0, "HELD: refused")
            if "no field `levle`" in done.stderr
            else (2, done.stderr)
        )
    return 1, f"BUG: {given} arrived as {done.stdout.strip()}"


try:
    code, line = main()
except (Inconclusive, subprocess.TimeoutExpired, OSError) as error:
    code, line = 2, f"INCONCLUSIVE: {error}"
finally:
    subprocess.run([KILN, "cluster", "down"], env=ENV, capture_output=True)
    shutil.rmtree(TMP, ignore_errors=True)
print(line)
sys.exit(code)
