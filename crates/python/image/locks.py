"""Installs the packages of a lock file, from the indexes that it names."""

from __future__ import annotations

import json
import os
import re
import sys
import tempfile
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import unquote, urlsplit

from files import fail, run, stamp

# Another file of requirements, or a package in a folder or an archive on this machine.
NAMES_ANOTHER_FILE = r"-[rce]|--(requirement|constraint|editable)|[./~]|[\w.-]+(/|\.whl|\.gz|\.zip)|([^#-][^#]*)?file:"
# A package with its version, or with an address that ends in a commit or a hash.
PIN = re.compile(
    r"([\w.-]+)\s*(\[[^]]*\])?\s*(===?\s*[\w.!+-]+|@\s*\S+(@[0-9a-f]{40}(#\S*)?|#sha256=\w+))\s*(;.*|--hash.*)?"
)
FIXED_OPTION = re.compile(r"(-[if]|--(extra-)?index-url|--find-links)[ =]+https?://\S+|--(trusted-host|\w+-binary).*")


def install_with_uv(lock: Path, venv: Path, note: Callable[[str], None]) -> None:
    """`uv export` would drop the index of each package, so uv installs from the lock itself."""
    choice: list[str | Path] = ["--frozen", "--no-dev", "--python", sys.executable]
    refuse_other_files(lock, run(["uv", "export", "--no-emit-project", *choice], lock.parent))
    for package in tomllib.loads(lock.read_text(encoding="utf-8-sig")).get("package", []):
        index = lock.parent / (local_path(registry := package["source"].get("registry", "")) or registry)
        for archive in [*package.get("wheels", []), package.get("sdist", {})]:
            if path := archive.get("path") or local_path(archive.get("url", "")):
                note(str(index / path))
    sync: list[str | Path] = ["uv", "sync", "--no-install-project", "--link-mode=copy", *choice]
    run(sync, lock.parent, UV_PROJECT_ENVIRONMENT=str(venv))


def install_with_pip(lock: Path, target: Path) -> str | None:
    """Gives what `resolve` would have, or None if the lock can mean no other packages than these."""
    lines = lines_of(lock)
    # pip would reuse the wheel that it built from an earlier archive at the same path.
    has_local_folder = any(re.match(r"(-f|--find-links)(?![ =]+http)|.*file:", it) for it in lines)
    installed = pip(lock, "--target", target, "--no-compile", *["--no-cache-dir"] * has_local_folder)
    pins = [PIN.fullmatch(it) for it in lines if not FIXED_OPTION.fullmatch(it)]
    pinned = {canonical(it[1]) for it in pins if it}
    is_fixed = all(pins) and not any("${" in it for it in lines)
    is_fixed &= all(canonical(it["metadata"]["name"]) in pinned and not local_path(url_of(it)) for it in installed)
    if is_fixed:
        return None
    print(f"{lock} does not pin every package to an index's release, so pip checks it at each run", file=sys.stderr)
    return summary(installed)


def resolve(lock: Path) -> str:
    """Says which packages pip would install today."""
    return summary(pip(lock, "--dry-run"))


def pip(lock: Path, *options: str | Path) -> list[Any]:
    text = "\n".join(lines_of(lock))
    refuse_other_files(lock, text)
    with tempfile.TemporaryDirectory() as folder:
        requirements, report = Path(folder, "requirements.txt"), Path(folder, "report.json")
        requirements.write_text(text, encoding="utf-8")
        start = [sys.executable, "-m", "pip", "install", "--ignore-installed", "--disable-pip-version-check"]
        run([*start, *options, "--report", report, "--requirement", requirements], lock.parent)
        return list(json.loads(report.read_bytes())["install"])


def lines_of(lock: Path) -> list[str]:
    data = lock.read_bytes()
    # PowerShell's `pip freeze >` writes UTF-16.
    text = data.decode("utf-16" if data.startswith((b"\xff\xfe", b"\xfe\xff")) else "utf-8-sig")
    joined = re.sub(r"\\\n", "", "\n".join(it for it in text.splitlines() if not it.lstrip().startswith("#")))
    return [line for it in joined.splitlines() if (line := re.sub(r"(^|\s)#.*", "", it).strip())]


def refuse_other_files(lock: Path, requirements: str) -> None:
    for line in map(str.strip, requirements.splitlines()):
        if re.match(NAMES_ANOTHER_FILE, line):
            fail(f"{lock} has `{line}`, whose edits Kiln would not notice; list every package, or use `venv`")


def summary(installed: list[Any]) -> str:
    parts = []
    for it in installed:
        path = local_path(url_of(it))
        if path and os.path.isdir(path):
            fail(f"the lock leads to the folder {path}, whose edits Kiln would not notice; use `venv`")
        commit = it["download_info"].get("vcs_info", {}).get("commit_id")
        parts.append(repr((url_of(it), commit, it["download_info"].get("archive_info"), path and stamp(path))))
    return "\n".join(sorted(parts))


def url_of(installed: Any) -> str:
    return str(installed["download_info"]["url"])


def local_path(url: str) -> str | None:
    return unquote(urlsplit(url).path) if url.startswith("file:") else None


def canonical(name: str) -> str:
    return re.sub(r"[-_.]+", "-", name).lower()
