"""Says whether something that a task missed may be on the user's machine, where plain Python would have found it.

Only Python files go to the cluster, with checksums of facts about the rest. crates/python/src/home.rs lists the
facts. Each is looked up alone, so a cached task depends only on those that it asked for.
"""

from __future__ import annotations

import functools
import glob
import os
import sys
import zlib

from . import _project
from ._watch import MOUNT, WORK, is_near

ADVICE = "Kiln sends only a script's Python files, so pass that file or folder as an argument"
SCRATCH_ADVICE = f"{ADVICE}; for scratch files use `tempfile`"
# What is in these belongs to the machine that runs the task.
OWN_FOLDERS = ("/dev/", "/proc/", "/sys/", "/var/tmp/", "/in/", "/item/", "/python/", "/venv/", "/bin/")
# Programs and packages look in these for their own optional files, and the runner makes the last two.
SYSTEM_FOLDERS = """bin dev etc gnu home lib lib32 lib64 libx32 nix opt proc root run sbin snap sys tmp usr var
    item out""".split()
WINDOWS_MODULES = "_msi _overlapped _scproxy _winapi _wmi msilib msvcrt nt winreg winsound".split()
IMAGE_PACKAGES = ("venv/lib/*/site-packages", "usr/lib/*/*-packages", "usr/local/lib/*/*-packages")


@functools.cache
def is_fact(kind: str, what: str) -> bool:
    with _project.unwatched():
        return os.path.lexists(f"{MOUNT}/.kiln-local-paths/{zlib.crc32(os.fsencode(f'{kind} {what}')):08x}")


def may_exist(key: str) -> bool:
    """`key` is an absolute path, or one that begins with a sign for a folder, such as `@` for the script's."""
    while "/" in key:
        folder = key.rpartition("/")[0]
        if not key.endswith("/..") and is_fact("listed", folder) and not is_fact("has", key):
            return False
        if key.startswith("/") and is_fact("absent", key):
            return False
        key = folder
    return True


def keys_of(path: str) -> list[str]:
    """What a task's path stands for on the user's machine. A native task's home folder is `/tmp`."""
    # Further above, it could as well be an absolute path of the user's.
    itself = [] if is_near(path) else [path]
    if path.split("/")[1] == "project":
        return ["@" if path == MOUNT else f"@/{os.path.relpath(path, MOUNT)}", *itself]
    if path.startswith(WORK + "/"):
        inside = path.removeprefix(WORK + "/").partition("/")[2]
        return [f"{it}/{inside}".rstrip("/") for it in "@."]
    if path.split("/")[1] == "work":
        return [f"{it}/{os.path.relpath(path, f'{WORK}/0')}" for it in "@."] + itself
    if path.startswith("/tmp/"):
        return [path] * is_fact("listed", "/tmp") + ["~" + path.removeprefix("/tmp")] * is_fact("listed", "~")
    return [] if f"{path}/".startswith(OWN_FOLDERS) else [path]


def problem_with(kind: str, what: str) -> str | None:
    """Judges a note of `_watch`, a `listing` of a folder, or the `start` of a path, up to its first missing name."""
    match kind:
        case "variable" | "package's-variable" if is_fact("variable" if kind == "variable" else "named variable", what):
            return (
                f"the task read the variable `{what}`, which is set on your machine. Kiln sends no variables, "
                "so pass its value as an argument, or unset it"
            )
        case "variables" if is_fact("named variable", "*"):
            return (
                "the task went through `os.environ`, and its code names a variable that is set on your machine. "
                "Kiln sends no variables, so pass its value as an argument, or unset it"
            )
        case "module" if is_importable(what):
            error = ModuleNotFoundError(name=what)
            return f"No module named {what!r}, though your Python has it. {_project.advice_for(error)}"
        case "import":
            return problem_with_import(*what.rsplit("/", 1))
        case "path" | "listing" | "start" if is_near(what):
            return problem_near_script(what, kind == "listing")
        case "path" | "start" if (kind == "path" or what.count("/") > 1) and any(map(may_exist, keys_of(what))):
            return f"the task looked for `{what}`, which may be on your machine. {SCRATCH_ADVICE}"
        case "listing" if not what.startswith("/tmp") and what != "/" and any(map(may_exist, keys_of(what))):
            return f"the task listed `{what}`, which may have other files on your machine. {SCRATCH_ADVICE}"
        case "package's-path" if is_fact("named", what):
            return f"the task looked for `{what}`, which is on your machine. {SCRATCH_ADVICE}"
        case "start" if is_fact("has", what) and (what[1:] not in SYSTEM_FOLDERS or is_fact("named below", what)):
            return f"the task looked for something in `{what}`, which is on your machine. {SCRATCH_ADVICE}"
        case "program" if is_fact("program", what):
            return f"the task looked for `{what}`, which is on your PATH. Add it to the `programs` of the task's image"
    return None


def problem_near_script(path: str, is_listing: bool) -> str | None:
    names = path.split("/")[1:]
    top = MOUNT if names[0] == "project" else f"{WORK}/0"
    inside = names[top.count("/") :]
    if not inside and is_listing:
        what = "its working folder" if names[0] == "work" else "its script's folder"
        return f"the task listed {what}, which lacks the files of your machine. {SCRATCH_ADVICE}"
    if not inside or not path.startswith(MOUNT + "/" if names[0] == "project" else WORK + "/"):
        return f"the task looked for `{names[-1]}` in a folder above its own. {ADVICE}"
    relative = "/".join(inside)
    for key in filter(may_exist, keys_of(path)):
        if is_listing and (not is_fact("whole", key) or names[0] == "work"):
            return f"the task listed `{relative}`, which has more files on your machine. {SCRATCH_ADVICE}"
        if not is_listing and key.startswith("@"):
            return f"the task looked for `{relative}`, which is beside its script on your machine. {SCRATCH_ADVICE}"
        if not is_listing:
            return f"the task looked for `{relative}`, and your working folder has `{inside[0]}`. {SCRATCH_ADVICE}"
    return None


def problem_with_import(folder: str, name: str) -> str | None:
    for key in keys_of(folder):
        if is_fact("listed", key):
            is_missed = is_fact("module", f"{key}/{name}")
        else:
            is_missed = name not in sys.stdlib_module_names and may_exist(key)
        if is_missed:
            return (
                f"the task looked for the module `{name}` in `{key.replace('@', '.', 1)}`, where your machine may "
                "have it. Kiln sends only the modules beside the script that are named in a file that it sends, "
                "and that no .kilnignore lists"
            )
    return None


def is_importable(module: str) -> bool:
    """An async task's `plain Python` has the packages of the project's images too."""
    if module in sys.stdlib_module_names:
        return module not in WINDOWS_MODULES
    with _project.unwatched():
        paths = (f"{folder}/{module}{ending}" for folder in package_folders() for ending in ("", ".py"))
        return any(map(os.path.lexists, paths)) or is_fact("importable", module)


@functools.cache
def package_folders() -> list[str]:
    return [it for pattern in IMAGE_PACKAGES for it in glob.glob(f"{MOUNT}/.kiln/images/*/{pattern}")]
