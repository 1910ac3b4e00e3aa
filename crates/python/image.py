"""Makes a root file system out of the Python that runs this file, and prints its folder.

src/images.rs runs it, with the arguments `CACHE SDK [--lock FILE] [--program NAME]...`. SDK names a folder for
Kiln's own package, whose files are on standard input: a name, a NUL, the contents, a NUL. If it fails, it prints why.

It has that Python's standard library, its packages or else those of the lock file, and the shared
libraries that they need. Nothing in it depends on where these were installed or when, so colleagues
with the same Python and the same packages get the same image, and can share results.
"""

from __future__ import annotations

import hashlib
import os
import sys
import sysconfig
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

# This file's own text, which src/images.rs provides.
RECIPE: str

VERSION = f"python{sys.version_info[0]}.{sys.version_info[1]}"
PACKAGES = f"venv/lib/{VERSION}/site-packages"
UNWANTED_STDLIB = "test idlelib tkinter turtledemo ensurepip site-packages dist-packages sitecustomize.py".split()
# Each task is given the SDK of the `kiln` that submitted it.
UNWANTED_PACKAGES = ["kiln", "pip"]
FILES = {
    ".kiln-image/env": "PATH=/venv/bin:/bin\0LD_LIBRARY_PATH=/lib\0LANG=C.UTF-8\0",
    "etc/passwd": "kiln:x:1000:1000::/tmp:/bin/sh\n",
    "venv/pyvenv.cfg": "home = /python/bin\ninclude-system-site-packages = false\n",
}
# Another file of requirements, or a package in a folder or an archive on this machine.
NAMES_ANOTHER_FILE = r"-[rce]|--(requirement|constraint|editable)|[./~]|[\w.-]+(/|\.whl|\.gz|\.zip)|([^#-][^#]*)?file:"
# An image that no command has used for this long is deleted when another is made.
KEPT_S = 7 * 24 * 3600


def main(cache: str, sdk: str, *options: str) -> None:
    if sys.version_info < (3, 11):
        fail(f"a native task needs Python 3.11 or later, and {sys.executable} is {VERSION}; set `python`")
    given = list(zip(options[::2], options[1::2]))  # noqa: B905
    lock = next((Path(value) for option, value in given if option == "--lock"), None)
    programs = [program(value) for option, value in given if option == "--program"]
    folder = Path(cache, fingerprint(sdk, lock, programs))
    if not folder.exists():
        make_once(folder, sdk, lock, programs)
    os.utime(folder)
    print(folder / "root")


def fail(why: str) -> NoReturn:
    print(why)
    sys.exit(1)


def program(name: str) -> Path:
    import shutil

    return Path(shutil.which(name) or fail(f"the program `{name}` is not on your PATH"))


def fingerprint(sdk: str, lock: Path | None, programs: list[Path]) -> str:
    """A name that changes whenever the image would."""
    paths = [os.path.realpath(sys.executable), *map(str, programs)]
    if lock is None:
        paths += [it for folder in [*package_folders(), sysconfig.get_path("scripts")] for it in files_below(folder)]
    stamps = [(path, it.st_size, it.st_ctime_ns) for path in paths for it in [os.stat(path)]]
    recipe = (RECIPE, sdk, sys.version, lock and lock.read_bytes(), stamps)  # noqa: F821
    return hashlib.sha256(repr(recipe).encode()).hexdigest()[:24]


def package_folders() -> list[str]:
    return sorted({os.path.realpath(sysconfig.get_path(it)) for it in ("purelib", "platlib")})


def files_below(top: str | Path) -> Iterator[str]:
    for folder, folders, names in os.walk(top, followlinks=True):
        folders[:] = sorted(set(folders) - {"__pycache__"})
        yield from filter(os.path.isfile, (f"{folder}/{it}" for it in sorted(names)))


def make_once(folder: Path, sdk: str, lock: Path | None, programs: list[Path]) -> None:
    import fcntl
    import shutil
    import time

    folder.parent.mkdir(parents=True, exist_ok=True)
    with open(folder.parent / "lock", "w") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        if folder.exists():
            return
        print(f"making an image of {lock or sys.prefix} with {VERSION}; this happens once", file=sys.stderr)
        work = folder.with_name("unfinished")
        for old in folder.parent.iterdir():
            if old.is_dir() and (old == work or old.stat().st_mtime < time.time() - KEPT_S):
                shutil.rmtree(old.rename(work))
        make(work / "root", sdk, lock, programs)
        work.rename(folder)


def make(root: Path, sdk: str, lock: Path | None, programs: list[Path]) -> None:
    stdlib = Path(sysconfig.get_path("stdlib"))
    place = root / "python" / sys.platlibdir / VERSION
    copy_all(stdlib, place, UNWANTED_STDLIB + [it.name for it in stdlib.glob("config-*")])
    copy(sys.executable, root / "python/bin/python3")
    (root / PACKAGES).mkdir(parents=True)
    if lock:
        install(lock, root / PACKAGES)
    else:
        for folder in package_folders():
            copy_all(Path(folder), root / PACKAGES, UNWANTED_PACKAGES)
    copy_scripts(
        root / PACKAGES / "bin" if lock else Path(sysconfig.get_path("scripts")), root / "venv/bin", lock is not None
    )
    for name in ("python", "python3"):
        (root / "venv/bin" / name).symlink_to("/python/bin/python3")
    (root / "venv/lib64").symlink_to("lib")
    for path in programs:
        copy(path, root / "bin" / path.name)
    for name, text in FILES.items():
        (root / name).parent.mkdir(exist_ok=True)
        (root / name).write_text(text)
    (root / sdk / "kiln").mkdir(parents=True)
    parts = sys.stdin.buffer.read().split(b"\0")
    for name, contents in zip(map(os.fsdecode, parts[:-1:2]), parts[1::2], strict=True):
        (root / sdk / "kiln" / name).write_bytes(contents)
    # These are asked where they were installed, since their run paths may be relative.
    copy_libraries(root, [sys.executable, *map(str, programs), *files_below(stdlib / "lib-dynload")])
    copy_libraries(
        root, [*files_below(root / "venv/bin"), *files_below(root / PACKAGES)] if lock else installed_files()
    )
    compile_all(root, [place, root / sdk, *sorted((root / PACKAGES).iterdir())])


def installed_files() -> list[str]:
    return [it for folder in package_folders() for it in files_below(folder)]


def copy(source: str | Path, target: Path) -> None:
    import shutil

    target.parent.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(source, target)
    target.chmod(0o755 if os.access(source, os.X_OK) else 0o644)


def copy_all(source: Path, target: Path, unwanted: list[str]) -> None:
    for entry in source.iterdir():
        if entry.name not in [*unwanted, "__pycache__"]:
            for file in files_below(entry) if entry.is_dir() else filter(os.path.isfile, [str(entry)]):
                copy(file, target / os.path.relpath(file, source))


def copy_scripts(source: Path, target: Path, is_temporary: bool) -> None:
    """Takes the packages' commands, whose first lines name the Python that installed them."""
    target.mkdir(parents=True)
    for file in files_below(source):
        name = os.path.basename(file)
        if not name.lower().startswith(("python", "activate", "pip")) and name != "kiln":
            copy(file, target / name)
            first, _, rest = Path(file).read_bytes().partition(b"\n")
            if first.startswith(b"#!") and b"python" in first:
                (target / name).write_bytes(b"#!/venv/bin/python3\n" + rest)
        if is_temporary:
            os.remove(file)


def install(lock: Path, target: Path) -> None:
    import re

    if lock.name == "uv.lock":
        pins = run(["uv", "export", "--frozen", "--no-dev", "--no-emit-project", "--project", lock.parent])
        installer: list[str | Path] = ["uv", "pip", "install", "--python", sys.executable, "--link-mode=copy"]
    else:
        data = lock.read_bytes()
        # PowerShell's `pip freeze >` writes UTF-16.
        pins = data.decode("utf-16" if data.startswith((b"\xff\xfe", b"\xfe\xff")) else "utf-8-sig")
        installer = [sys.executable, "-m", "pip", "install", "--no-compile", "--disable-pip-version-check"]
    for line in map(str.strip, pins.splitlines()):
        if re.match(NAMES_ANOTHER_FILE, line):
            fail(f"{lock} has `{line}`, whose edits Kiln would not notice; list every package, or use `venv`")
    pinned = target.with_name("requirements.txt")
    pinned.write_text(pins)
    run([*installer, "--target", target, "--requirement", pinned], lock.parent)
    pinned.unlink()
    # These name the installer, and the folder that it wrote.
    for record in [*target.glob("*.dist-info/RECORD"), *target.glob("*.dist-info/INSTALLER")]:
        record.unlink()


def copy_libraries(root: Path, files: list[str]) -> None:
    """Copies the shared libraries that these files need, other than those in the image's own packages."""
    import re
    import subprocess

    def is_elf(path: str) -> bool:
        with open(path, "rb") as file:
            return file.read(4) == b"\x7fELF"

    programs = [it for it in files if (".so" in os.path.basename(it) or os.access(it, os.X_OK)) and is_elf(it)]
    # It fails for a static program, which needs nothing.
    listed = subprocess.run(["ldd", *programs], capture_output=True, text=True).stdout
    inside = (str(root), *package_folders())
    for name, path in sorted(set(re.findall(r"^\t(?:(\S+) => )?(/.*) \(0x", listed, re.MULTILINE))):
        # Only the loader is named by its whole path.
        target = root / (f"lib/{name}" if name and "/" not in name else (name or path).lstrip("/"))
        if not os.path.realpath(path).startswith(inside) and not target.exists():
            copy(path, target)


def compile_all(root: Path, parts: list[Path]) -> None:
    """Compiles bytecode that is never checked, since an image has no times to check it by.

    Bytecode depends on what its process compiled before, so each part has a process of its own.
    """
    import subprocess
    from concurrent.futures import ThreadPoolExecutor

    def compile_one(part: Path) -> None:
        options = ["-qq", "--invalidation-mode=unchecked-hash", "-s", root, "-p", "/", part]
        env = {**os.environ, "PYTHONHASHSEED": "0", "PYTHONOPTIMIZE": "", "PYTHONPYCACHEPREFIX": ""}
        # It fails if a package has a file that is not meant to be imported.
        subprocess.run([sys.executable, "-S", "-Wignore", "-m", "compileall", *map(str, options)], env=env, cwd=root)

    with ThreadPoolExecutor() as pool:
        list(pool.map(compile_one, [it for it in parts if it.suffix != ".dist-info"]))


def run(command: list[str | Path], folder: Path | None = None) -> str:
    import subprocess

    try:
        ended = subprocess.run(command, capture_output=True, text=True, cwd=folder, stdin=subprocess.DEVNULL)
    except FileNotFoundError:
        fail(f"`{command[0]}` is not installed")
    if ended.returncode != 0:
        fail(f"`{' '.join(map(str, command[:4]))}` failed:\n{ended.stderr.strip()}")
    return ended.stdout


if __name__ == "__main__":
    main(*sys.argv[1:])
