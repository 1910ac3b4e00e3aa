"""A project's files, which are in the tree that comes last among each task's objects.

`kiln run` adds a folder `.kiln` to that tree. crates/cli/src/python/mod.rs says what is in it.
"""

from __future__ import annotations

import contextlib
import importlib
import os
import sys
from collections.abc import Iterator

from . import _host
from ._watch import MOUNT

IS_WASM = sys.platform == "wasi"
MAX_KNOWN_TREES = 64
NATIVE_PACKAGES = "PIL cv2 matplotlib numpy pandas scipy skimage sklearn torch".split()

# The folder whose files are the user's own. A test sets it.
root = MOUNT
is_in_task = IS_WASM or "KILN_IN_TASK" in os.environ
# Whether `kiln.testing.run` is running in this process.
is_in_test = False
# The id of the project's tree, which each child is given in turn.
code: _host.Id | None = None
# Whether `_files` checks an async task's looks at files.
is_watched = False
# Where an async task has downloaded objects. All that is there is known, whatever the user's machine has.
downloads: set[str] = set()
# The ids of the trees that an async task was given or has given, from which files that it receives may come.
known_trees: dict[_host.Id, None] = {}


@contextlib.contextmanager
def unwatched() -> Iterator[None]:
    global is_watched
    was_watched, is_watched = is_watched, False
    try:
        yield
    finally:
        is_watched = was_watched


def know_tree(tree: _host.Id) -> None:
    if (IS_WASM or is_in_test) and tree != code and len(known_trees) < MAX_KNOWN_TREES:
        known_trees[tree] = None


def mount(tree: _host.Id) -> None:
    global code
    code = tree
    _host.save(MOUNT, tree)


def path_of(file: str) -> str | None:
    """A file's path in the project, if it is the user's own."""
    path = file.removeprefix(root + "/")
    is_library = file.startswith((os.path.dirname(__file__) + "/", root + "/.kiln/")) or "/site-packages/" in path
    return None if path == file or is_library else path


def is_own(module: object) -> bool:
    """Whether it is the user's, or a plain folder."""
    file = getattr(module, "__file__", "")
    return file is None or path_of(file) is not None


def check_names() -> None:
    """Refuses a file that would hide one of Python's own modules at home. A task may have imported that already."""
    for file in os.listdir(MOUNT):
        name = file.removesuffix(".py")
        if name != file or os.path.isfile(f"{MOUNT}/{file}/__init__.py"):
            if name in sys.builtin_module_names or sys.path_importer_cache["/python"].find_spec(name):  # type: ignore[union-attr]
                raise ImportError(f"{file} has the name of one of Python's own modules, or of Kiln's; rename it")


def defined(name: str) -> object:
    """What `module.function` names, or None."""
    module, _, function = name.rpartition(".")
    return getattr(sys.modules.get(module) or importlib.import_module(module), function, None)


def advice_for(error: ModuleNotFoundError) -> str:
    """Says what to do about a missing module. The error itself stays as code that catches it expects."""
    package = (error.name or "").partition(".")[0]
    native = 'a plain `def` under `@kiln.task(image="NAME")`, which runs in your own Python'
    if not IS_WASM:
        return "Add its package to the lock file or the virtual environment of the task's image"
    if package in NATIVE_PACKAGES:
        return (
            f"{package} has native code, and an `async def` task runs as WebAssembly, which cannot load that. "
            f"Move that work into {native}"
        )
    if package in sys.stdlib_module_names:
        return f"That part of the standard library is not in Kiln's WebAssembly Python. Use it in {native}"
    return (
        "An `async def` task can import the standard library, and the Python files and packages beside the file "
        "that `kiln run` was given. It cannot see what pip has installed; copy a pure-Python package there, "
        f"or use it in {native}"
    )
