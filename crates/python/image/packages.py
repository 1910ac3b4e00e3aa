"""Takes an environment's packages and their commands, without anything that tells where or when they were installed."""

from __future__ import annotations

import csv
import json
import os
import re
from pathlib import Path

from files import Plan, start_of

# Each task is given the SDK of the `kiln` that submitted it, and has no network.
UNWANTED = ("kiln", "pip")
INSTALLERS_NOTES = ("INSTALLER", "REQUESTED", "direct_url.json", "uv_cache.json", "uv_build.json")
# An installer writes the second form if Python's path is long, or has a space.
PYTHON_LINE = re.compile(rb"#!.*python.*\n|#!/bin/sh\n'''exec' .*python.*\n' '''\n")
MAX_PYTHON_LINE_BYTES = 8192
# A virtual environment's links to its Python.
INTERPRETER = re.compile(r"(python|pypy)[\d.]*t?|\N{MATHEMATICAL ITALIC SMALL PI}thon")


def planned(packages: dict[str, Path], commands: dict[str, Path], place: str) -> Plan:
    """`packages` has each file by its path in `site-packages`, which goes at `place`. `commands` is `bin`."""
    unwanted = {it for it in packages if it.partition("/")[0] in UNWANTED}
    installed_commands, unwanted_commands = set[str](), set(UNWANTED)
    plan: Plan = {}
    for record in (it for it in packages if it.endswith(".dist-info/RECORD") and it.count("/") == 1):
        info = record.removesuffix("RECORD")
        with packages[record].open(encoding="utf-8", errors="surrogateescape", newline="") as file:
            lines = {row[0]: line for line in file.read().splitlines() for row in csv.reader([line]) if row}
        own_commands = {os.path.basename(it) for it in lines if re.fullmatch(r"(\.\./)*bin/[^/]+", it)}
        installed_commands |= own_commands
        unwanted |= {info + it for it in INSTALLERS_NOTES}
        if any(f"{it}/__init__.py" in lines for it in UNWANTED):
            unwanted |= {it for it in packages if it.startswith(info)}
            unwanted_commands |= own_commands
        elif is_editable(packages.get(f"{info}direct_url.json")):
            unwanted |= {it for it in lines if not it.startswith(info)}
        # A command's hash depends on its first line, which has the environment's path.
        kept = sorted(line for path, line in lines.items() if path in packages and path not in unwanted)
        if record not in unwanted:
            plan[f"{place}/{record}"] = "".join(f"{it}\n" for it in kept).encode(errors="surrogateescape")
    for name, path in packages.items():
        if name not in unwanted and not name.endswith(".egg-link"):
            is_path_file = name.endswith(".pth") and "/" not in name
            plan.setdefault(f"{place}/{name}", without_other_folders(path) if is_path_file else path)
    for name, path in commands.items():
        if name not in unwanted_commands and not INTERPRETER.fullmatch(name):
            if source := command(path, name in installed_commands):
                plan[f"/venv/bin/{name}"] = source
    return plan


def is_editable(direct_url: Path | None) -> bool:
    return bool(direct_url and json.loads(direct_url.read_bytes()).get("dir_info", {}).get("editable"))


def without_other_folders(path_file: Path) -> bytes:
    """The lines of a `.pth` file, but for those that name folders which the image does not have."""
    own_folder = os.fsencode(f"{path_file.parent}/")
    lines = (it.removeprefix(own_folder) for it in path_file.read_bytes().splitlines(keepends=True))
    return b"".join(it for it in lines if not it.startswith(b"/"))


def command(path: Path, is_installed: bool) -> Path | bytes | None:
    """Of what no package installed, only programs go. A shell's hooks, such as `postactivate`, often hold secrets."""
    start = start_of(path, MAX_PYTHON_LINE_BYTES)
    line = PYTHON_LINE.match(start)
    if not (is_installed or (os.access(path, os.X_OK) and (line or start.startswith(b"\x7fELF")))):
        return None
    return b"#!/venv/bin/python3\n" + path.read_bytes()[line.end() :] if line else path.resolve()
