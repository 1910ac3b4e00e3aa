"""Makes a root file system out of the Python that runs this folder, and prints where it is.

src/images.rs runs it, with the arguments `CACHE SDK [--lock FILE] [--program NAME]...`. SDK names a folder beside this
file, which has Kiln's own package. Standard input has the paths that `.kilnignore` files exclude, each with a NUL after
it. If it fails, it prints why.

An image has that Python's standard library, its packages or else those of the lock file, and the shared libraries that
they need. Nothing in it depends on where these were installed or when, so colleagues with the same Python and the same
packages get the same image, and can share results.

The cache names an image by all that went into it. What can be listed quickly is the *request*. The rest is learnt while
the image is made, and is kept as the request's *trail*: the paths that the loader and the installer tried, and whether
the lock must be resolved again.
"""

from __future__ import annotations

import hashlib
import json
import os
import sys
import sysconfig
from collections.abc import Callable
from pathlib import Path

if sys.version_info < (3, 11):
    print(f"a native task needs Python 3.11 or later, and {sys.executable} is {sys.version.split()[0]}; set `python`")
    sys.exit(1)

from files import Plan, Stamp, fail, files_below, stamp, write

HERE = Path(__file__).parent
VERSION = f"python{sys.version_info[0]}.{sys.version_info[1]}"
STDLIB = f"/python/{sys.platlibdir}/{VERSION}"
PACKAGES = f"/venv/lib/{VERSION}/site-packages"
UNWANTED_STDLIB = "test idlelib tkinter turtledemo ensurepip site-packages dist-packages sitecustomize.py".split()
SYSTEM_ZONES = "/usr/share/zoneinfo"
# If the image had a `/usr`, the sandbox would no longer note that a task had missed a file below it.
ZONES = "/python/zoneinfo"
# The first is this machine's own zone, and the others are copies.
UNWANTED_ZONES = ["localtime", "posix", "right"]
FILES = {
    "/.kiln-image/env": (
        f"PATH=/venv/bin:/bin\0LD_LIBRARY_PATH=/lib\0LANG=C.UTF-8\0PYTHONTZPATH={ZONES}\0TZDIR={ZONES}\0"
    ).encode(),
    "/etc/passwd": b"kiln:x:1000:1000::/tmp:/bin/sh\n",
    "/venv/pyvenv.cfg": b"home = /python/bin\ninclude-system-site-packages = false\n",
}
LINKS = {"/venv/bin/python": "/python/bin/python3", "/venv/bin/python3": "/python/bin/python3", "/venv/lib64": "lib"}
# These choose libraries, packages or indexes.
VARIABLES = ("LD_", "PIP_", "UV_")
PIP_SETTINGS = ["/etc/pip.conf", "/etc/xdg/pip/pip.conf", "~/.pip/pip.conf", "~/.config/pip/pip.conf"]
# An image that no command has used for this long is deleted when another is made.
KEPT_S = 7 * 24 * 3600

# Files by their paths from one folder.
Listing = dict[str, str]


class Request:
    def __init__(self, sdk: str, lock: Path | None, programs: list[Path], excluded: set[str]) -> None:
        self.sdk, self.lock, self.programs = sdk, lock, programs
        stdlib = sysconfig.get_path("stdlib")
        self.system = {"/python/bin/python3": os.path.realpath(sys.executable)}
        for place, top, unwanted in (STDLIB, stdlib, UNWANTED_STDLIB), (ZONES, SYSTEM_ZONES, UNWANTED_ZONES):
            self.system |= {f"{place}/{name}": path for name, path in system_files(top, unwanted).items()}
        self.packages: Listing = {}
        self.commands: Listing = {}
        if lock is None:
            for folder in sorted({os.path.realpath(sysconfig.get_path(it)) for it in ("purelib", "platlib")}):
                self.packages |= users_files(folder, excluded)
            self.commands = users_files(os.path.realpath(sysconfig.get_path("scripts")), excluded)
        paths = [*self.system.values(), *self.packages.values(), *self.commands.values(), *map(str, programs)]
        if lock:
            paths += [*map(os.path.expanduser, PIP_SETTINGS), f"{sys.prefix}/pip.conf"]
            paths.append(os.getenv("PIP_CONFIG_FILE", ""))
        # uv reads more from the project's folder. A lock for pip that does so is resolved at each run.
        project = lock.parent if lock and lock.name == "uv.lock" else None
        texts = [*sorted(HERE.glob("*.py")), *([lock] if lock else [])]
        texts += project.glob("pyproject.toml") if project else []
        variables = sorted(it for it in os.environ.items() if it[0].startswith(VARIABLES))
        stamps = [(it, stamp(it)) for it in paths]
        self.name = digest(sdk, sys.executable, project, [it.read_bytes() for it in texts], variables, stamps)


def main(cache: str, sdk: str, *options: str) -> None:
    given = list(zip(options[::2], options[1::2], strict=True))
    lock = next((Path(value) for option, value in given if option == "--lock"), None)
    programs = [program(value) for option, value in given if option == "--program"]
    request = Request(sdk, lock, programs, set(os.fsdecode(sys.stdin.buffer.read()).split("\0")))
    trail = Path(cache, f"{request.name}.json")
    folder = made_already(request, trail) or make_once(request, trail)
    os.utime(trail)
    os.utime(folder)
    print(folder / "root")


def program(name: str) -> Path:
    import shutil

    return Path(shutil.which(name) or fail(f"the program `{name}` is not on your PATH")).absolute()


def digest(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:24]


def listing(top: str, is_wanted: Callable[[str, str], bool]) -> Listing:
    return {it.removeprefix(f"{top}/"): it for it in files_below(top, is_wanted)}


def system_files(top: str, unwanted: list[str]) -> Listing:
    return listing(top, lambda folder, name: folder != top or not (name in unwanted or name.startswith("config-")))


def users_files(top: str, excluded: set[str]) -> Listing:
    real_folders: dict[str, str] = {}
    left_out: list[str] = []

    def is_wanted(folder: str, name: str) -> bool:
        real = real_folders.get(folder) or real_folders.setdefault(folder, os.path.realpath(folder))
        # A folder that is linked in may be a checkout, with its `.git` and its `.env`.
        is_private = name.startswith(".") and not f"{real}/".startswith(f"{top}/")
        if f"{real}/{name}" in excluded:
            left_out.append(f"{folder}/{name}")
            return False
        return not is_private

    files = listing(top, is_wanted)
    if left_out:
        others = f" and {len(left_out) - 1} more" * (len(left_out) > 1)
        print(f"warning: a .kilnignore keeps {left_out[0]}{others} out of the image", file=sys.stderr)
    return files


def made_already(request: Request, trail: Path) -> Path | None:
    if not trail.exists():
        return None
    tried, is_fixed = json.loads(trail.read_bytes())
    resolved = None
    if request.lock and not is_fixed:
        import locks

        resolved = locks.resolve(request.lock)
    folder = trail.with_name(digest(request.name, {it: stamp(it) for it in tried}, resolved))
    return folder if folder.exists() else None


def make_once(request: Request, trail: Path) -> Path:
    import fcntl

    cache = trail.parent
    cache.mkdir(parents=True, exist_ok=True)
    with open(cache / "lock", "a") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        if folder := made_already(request, trail):
            return folder
        print(f"making an image of {request.lock or sys.prefix} with {VERSION}; this happens once", file=sys.stderr)
        work = cache.resolve() / "unfinished"
        sweep(work)
        tried, resolved = make(request, work)
        folder = cache / digest(request.name, tried, resolved)
        (work / "trail").write_text(json.dumps([list(tried), resolved is None]))
        (work / "trail").replace(trail)
        if not folder.exists():
            work.rename(folder)
        return folder


def sweep(work: Path) -> None:
    import shutil
    import time

    if work.exists():
        shutil.rmtree(work)
    for old in list(work.parent.iterdir()):
        if old.stat().st_mtime < time.time() - KEPT_S:
            if old.is_dir():
                shutil.rmtree(old.rename(work))
            elif old.suffix == ".json":
                old.unlink()


def make(request: Request, work: Path) -> tuple[dict[str, Stamp], str | None]:
    """Gives the paths that it tried, as they were before it read them, and what the lock meant if that can change."""
    import shutil

    import libraries
    import packages

    tried: dict[str, Stamp] = {}

    def note(path: str) -> None:
        if path not in tried and not path.startswith(f"{work}/"):
            tried[path] = stamp(path)

    root, installed = work / "root", work / "installed"
    installed.mkdir(parents=True)
    listings, resolved = (request.packages, request.commands), None
    if request.lock:
        listings, resolved = install(request.lock, installed, note)
    own, commands = ({name: Path(path) for name, path in it.items()} for it in listings)
    plan: Plan = {place: Path(path) for place, path in request.system.items()}
    plan |= packages.planned(own, commands, PACKAGES)
    links = LINKS | libraries.add_with_libraries(plan, request.programs, note)
    write(plan | FILES, root)
    shutil.rmtree(installed)
    shutil.copytree(HERE / request.sdk, root / request.sdk / "kiln")
    (root / PACKAGES[1:]).mkdir(parents=True, exist_ok=True)
    for place, target in links.items():
        (root / place[1:]).parent.mkdir(exist_ok=True)
        (root / place[1:]).symlink_to(target)
    compile_all(root, [root / STDLIB[1:], root / request.sdk, *sorted((root / PACKAGES[1:]).iterdir())])
    return tried, resolved


def install(lock: Path, folder: Path, note: Callable[[str], None]) -> tuple[tuple[Listing, Listing], str | None]:
    """Gives the files of the packages and of their commands, and what `locks.install_with_pip` gives."""
    import locks

    if lock.name == "uv.lock":
        locks.install_with_uv(lock, folder / "venv", note)
        top, commands, resolved = f"{folder}{PACKAGES}", f"{folder}/venv/bin", None
    else:
        top, commands, resolved = str(folder), f"{folder}/bin", locks.install_with_pip(lock, folder)
    packages = listing(top, lambda above, name: f"{above}/{name}" != commands)
    return (packages, listing(commands, lambda *_: True)), resolved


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


if __name__ == "__main__":
    main(*sys.argv[1:])
