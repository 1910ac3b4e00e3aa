"""What an image is to hold, and how to tell that a file of this machine has changed."""

from __future__ import annotations

import os
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NoReturn

# Each file by its absolute path in the image: the file of this machine to copy, or else its contents.
Plan = dict[str, Path | bytes]
Stamp = tuple[int, int, int] | None


def fail(why: str) -> NoReturn:
    print(why)
    sys.exit(1)


def stamp(path: str | Path) -> Stamp:
    try:
        it = os.stat(path)
    except OSError:
        return None
    return it.st_ino, it.st_size, it.st_ctime_ns


def files_below(top: str | Path, is_wanted: Callable[[str, str], bool]) -> Iterator[str]:
    """`is_wanted` is asked of each folder and file, with the folder that has it and then its name."""
    for folder, folders, names in os.walk(top, followlinks=True):
        folders[:] = sorted(it for it in folders if it != "__pycache__" and is_wanted(folder, it))
        yield from filter(os.path.isfile, (f"{folder}/{it}" for it in sorted(names) if is_wanted(folder, it)))


def start_of(path: Path, size: int) -> bytes:
    with path.open("rb") as file:
        return file.read(size)


def write(plan: Plan, root: Path) -> None:
    import shutil

    for place, source in plan.items():
        target = root / place.lstrip("/")
        target.parent.mkdir(parents=True, exist_ok=True)
        if isinstance(source, bytes):
            target.write_bytes(source)
            is_executable = source.startswith(b"#!")
        else:
            shutil.copyfile(source, target)
            is_executable = os.access(source, os.X_OK)
        target.chmod(0o755 if is_executable else 0o644)


def run(command: list[str | Path], folder: Path, **variables: str) -> str:
    import subprocess

    env = os.environ | variables
    try:
        ended = subprocess.run(command, capture_output=True, text=True, cwd=folder, stdin=subprocess.DEVNULL, env=env)
    except FileNotFoundError:
        fail(f"`{command[0]}` is not installed")
    if ended.returncode != 0:
        fail(f"`{' '.join(map(str, command[:4]))}` failed:\n{ended.stderr.strip()}")
    return ended.stdout
