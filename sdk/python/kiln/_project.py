"""Imports a project's files, from the tree that comes last among each task's objects.

A cached task runs again if anything that it looked at has changed. Python's own finder lists
folders, so any new file would run every task again. This one looks up only the paths that it needs.

`kiln run` adds a folder `.kiln` to that tree. crates/cli/src/python/mod.rs says what is in it.
"""

from __future__ import annotations

import contextlib
import importlib
import os
import sys
from collections.abc import Callable, Iterator, Sequence
from importlib.machinery import FileFinder, ModuleSpec, PathFinder, SourceFileLoader
from types import CodeType, ModuleType

from . import _host

IS_WASM = sys.platform == "wasi"
# Where the tree is mounted, in both kinds of task. It is deep so that `_beside` notices a look above it.
MOUNT = "/project/_/_/_/_"
# A native task has the tree here too, so that Kiln's own looks at it are not taken for the user's.
NATIVE_MOUNT = "/.kiln-project"
NATIVE_PACKAGES = "PIL cv2 matplotlib numpy pandas scipy skimage sklearn torch".split()

# The folder whose files are the user's own. A test sets it.
root = MOUNT
is_in_task = False
# The id of the project's tree, which each child is given in turn.
code: _host.Id | None = None
# Whether `_files` checks an async task's looks at files.
is_watched = False
# A native task calls this with each of the user's modules, once its top level has run.
on_imported: Callable[[ModuleType], None] | None = None


@contextlib.contextmanager
def unwatched() -> Iterator[None]:
    global is_watched
    was_watched, is_watched = is_watched, False
    try:
        yield
    finally:
        is_watched = was_watched


def is_stored(is_kind: Callable[[str], bool], path: str) -> bool:
    with unwatched():
        return is_kind(path if IS_WASM else NATIVE_MOUNT + path.removeprefix(MOUNT))


class Loader(SourceFileLoader):
    # Whether the file's top level mentions seeding, as in `random.seed(0)`.
    seeds = False

    def get_code(self, fullname: str | None) -> CodeType:
        """There is no bytecode to look for."""
        return self.source_to_code(self.get_data(self.path), self.path)

    def exec_module(self, module: ModuleType) -> None:
        if IS_WASM:
            from ._skipping import execute

            execute(self.get_data(self.path), self.path, module)
        else:
            top_level = self.get_code(None)
            self.seeds = any("seed" in it for it in top_level.co_names)
            exec(top_level, vars(module))
            if on_imported:
                on_imported(module)


class Finder:
    def __init__(self, is_last: bool) -> None:
        self.is_last = is_last

    def find_spec(self, name: str, path: Sequence[str] | None = None, target: object = None) -> ModuleSpec | None:
        if not self.is_last and name in sys.stdlib_module_names:
            return None
        for folder in [MOUNT] if path is None else [it for it in path if f"{it}/".startswith(MOUNT + "/")]:
            stem = f"{folder}/{name.rpartition('.')[2]}"
            is_folder = is_stored(os.path.isdir, stem)
            for file in [f"{stem}/__init__.py"] * is_folder + [f"{stem}.py"]:
                if is_stored(os.path.isfile, file):
                    spec = ModuleSpec(name, Loader(name, file), origin=file)
                    spec.has_location = True
                    spec.submodule_search_locations = None if file == f"{stem}.py" else [stem]
                    return spec
            # As in ordinary Python, a plain folder gives way to an installed package.
            if is_folder and (self.is_last or path is not None):
                spec = ModuleSpec(name, None)
                spec.submodule_search_locations = [stem]
                return spec
        return None


class FolderFinder(FileFinder):
    """For a folder on `sys.path` or in a package's `__path__`, which Python's own would list at each import."""

    def __init__(self, path: str) -> None:
        path = os.path.abspath(path)
        if not (path.startswith(("/project", "/work/")) and path.count("/") <= 4 or path.startswith(MOUNT)):
            raise ImportError(path)
        super().__init__(path)

    def find_spec(self, fullname: str, target: object = None) -> ModuleSpec | None:
        return None if fullname in sys.stdlib_module_names else Finder(is_last=True).find_spec(fullname, [self.path])


def install() -> None:
    """Importing the standard library never looks at the project, which hides only installed packages."""
    global is_in_task
    is_in_task = True
    finders: list[object] = sys.meta_path  # type: ignore[assignment]
    if IS_WASM:
        finders.remove(PathFinder)
    else:
        finders.insert(finders.index(PathFinder), Finder(is_last=False))
    finders.append(Finder(is_last=True))
    sys.path_hooks.insert(0, FolderFinder)


def mount(tree: _host.Id) -> None:
    global code
    code = tree
    _host.save(MOUNT, tree)


def path_of(file: str) -> str | None:
    """A file's path in the project, if it is the user's own."""
    path = file.removeprefix(root + "/")
    is_library = file.startswith(os.path.dirname(__file__) + "/") or "/site-packages/" in path
    return None if path == file or is_library else path


def check_names() -> None:
    """Refuses a file that would hide one of Python's own modules anywhere else, and here is hidden by it."""
    for file in os.listdir(MOUNT):
        name = file.removesuffix(".py")
        if name != file or os.path.isfile(f"{MOUNT}/{file}/__init__.py"):
            if any(it.find_spec(name, None) for it in sys.meta_path if not isinstance(it, Finder)):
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
