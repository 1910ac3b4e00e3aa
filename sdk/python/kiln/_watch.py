"""Notes the files, modules and variables that a task looks for and does not find. `_home` judges the notes.

This file imports nothing else of Kiln's, since every Python that a native task starts runs it first.
"""

from __future__ import annotations

import builtins
import io
import os
import stat
import sys
from collections.abc import Callable, Iterator, Sequence
from importlib.machinery import FileFinder, ModuleSpec, PathFinder, SourceFileLoader
from types import FrameType

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

# A task's own folders have names that no machine uses, so that any other absolute path is the user's.
PROJECT_TOP, WORK_TOP, RESULTS = "/kiln-project", "/kiln-work", "/kiln-results"
# Where the project's tree is mounted, in both kinds of task. It is deep so that a look above it is noticed.
MOUNT = f"{PROJECT_TOP}/_/_/_/_"
# A native task has the tree here too, so that Kiln's own looks at it are not taken for the user's.
NATIVE_MOUNT = "/.kiln-project"
# A task starts in a folder in here, which stands for the script's folder and for the user's working folder.
WORK = f"{WORK_TOP}/_/_"
# The inputs that have no path of their own are in a folder for each item. `item` there links to the current one.
INPUTS = "/kiln-inputs"
# The current item's `out`, and the objects of its result. No path that an item is given depends on its batch.
ITEM = "/kiln-item"
# That item's processes add their notes to this file.
NOTES = f"{ITEM}/notes"
SDK = f"{NATIVE_MOUNT}/.kiln/sdk"
# What crates/python/src/home.rs says of the user's machine. A task depends only on the entries that it reads.
FACTS = f"{MOUNT if sys.platform == 'wasi' else NATIVE_MOUNT}/.kiln-local-paths"
# These modules look only for what their callers name.
PLUMBING = """_collections_abc _frozen_importlib _frozen_importlib_external _kiln_boot codecs collections.abc
    configparser fileinput genericpath glob importlib importlib._bootstrap importlib._bootstrap_external importlib.util
    kiln._linux kiln._objects kiln._watch os pathlib pathlib._abc pathlib._local pkgutil posixpath runpy
    shutil""".split()
# These list each folder on `sys.path` for installed packages, and none is ever sent with a project.
PACKAGE_SCANNERS = ("importlib.metadata", "importlib_metadata", "pkg_resources")
# These have the user's own values. Each is set when it is first read, so that other tasks' results can be shared.
USER_VARIABLES = ("LOGNAME", "USER")

unread_names = set(USER_VARIABLES)
noted: set[str] = set()
plain_stat = os.stat


def write_note(kind: str, what: str) -> None:
    if (text := f"{kind} {what}\0") not in noted:
        noted.add(text)
        with io.FileIO(NOTES, "a") as file:
            file.write(os.fsencode(text))


def is_near(path: str) -> bool:
    """Whether an absolute path is in, or just above, the script's folder or the working folder."""
    return f"{path}/".startswith((f"{PROJECT_TOP}/_/", f"{WORK_TOP}/_/"))


def is_a(kind: int, path: str) -> bool:
    try:
        return stat.S_IFMT(plain_stat(path).st_mode) == kind
    except (OSError, ValueError):
        return False


def is_stored(kind: int, path: str) -> bool:
    """A data folder that has a module's name is no missed module, so folders are looked for at the second mount."""
    is_private = kind == stat.S_IFDIR and path.startswith(MOUNT)
    return is_a(kind, NATIVE_MOUNT + path.removeprefix(MOUNT) if is_private else path)


# An async task replaces these.
note: Callable[[str, str], None] = write_note
probe: Callable[[int, str], bool] = is_stored
Loader: type[SourceFileLoader] = SourceFileLoader


def is_users_look(frame: FrameType | None) -> bool:
    """Whether the user's own code asked, and wants an answer. Packages look for much that no one has."""
    while frame and frame.f_globals.get("__name__") in PLUMBING:
        if frame.f_code.co_name in ("<module>", "makedirs", "pop"):
            return False
        frame = frame.f_back
    return frame is not None and frame.f_code.co_filename.startswith(MOUNT + "/")


def kind_of_miss(frame: FrameType | None) -> str:
    """Tells the user's own look from one that a package makes when it is called, or as it is imported."""
    if is_users_look(frame):
        return "path"
    while frame and not frame.f_code.co_filename.startswith(MOUNT + "/"):
        name, module = frame.f_code.co_name, str(frame.f_globals.get("__name__"))
        is_kilns = module.startswith("kiln.") and module not in PLUMBING
        if name in ("<module>", "_find_spec", "makedirs") or is_kilns:
            return "import's-path"
        frame = frame.f_back
    return "call's-path"


class FolderFinder(FileFinder):
    """For an entry of `sys.path` or of a package's `__path__` that stands for a folder of the user's machine.

    Python's own finder would list the folder, and then any new file there would run every cached task again.
    """

    def __init__(self, path: str) -> None:
        path = os.path.abspath(path)
        self.is_working_folder = os.path.dirname(path) == WORK
        self.is_sent = self.is_working_folder or f"{path}/".startswith(MOUNT + "/")
        is_above = is_near(path) and not path.startswith(WORK + "/")
        is_here = (probe(it, path) for it in (stat.S_IFDIR, stat.S_IFREG))
        if not (self.is_sent or is_above) and (path.endswith(".zip") or any(is_here)):
            raise ImportError(path)
        super().__init__(path)

    def find_spec(self, fullname: str, target: object = None) -> ModuleSpec | None:
        name = fullname.rpartition(".")[2]
        folders = [self.path] * self.is_sent
        if self.is_working_folder:
            folders = [] if name in sys.stdlib_module_names else [MOUNT, self.path]
        for stem in (f"{it}/{name}" for it in folders):
            is_folder = probe(stat.S_IFDIR, stem)
            for file in [f"{stem}/__init__.py"] * is_folder + [f"{stem}.py"]:
                if probe(stat.S_IFREG, file):
                    spec = ModuleSpec(fullname, Loader(fullname, file), origin=file)
                    spec.has_location = True
                    spec.submodule_search_locations = None if file == f"{stem}.py" else [stem]
                    return spec
            if is_folder:
                spec = ModuleSpec(fullname, None)
                spec.submodule_search_locations = [stem]
                return spec
        note("import", f"{self.path}/{name}")
        return None


class LastFinder:
    """It is asked only for a module that no other finder has."""

    @staticmethod
    def find_spec(name: str, path: Sequence[str] | None = None, target: object = None) -> None:
        if path is None:
            missed_module(name)


def missed_module(name: str) -> None:
    if is_users_look(sys._getframe()):
        note("module", name.partition(".")[0])


class MimeTypesFinder:
    """Has `mimetypes` read the tables of the user's machine."""

    def find_spec(self, name: str, path: Sequence[str] | None = None, target: object = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name) if name == "mimetypes" else None
        if spec:
            self.loader: Any = spec.loader
            spec.loader = self  # type: ignore[assignment]
        return spec

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: Any) -> None:
        module.__loader__ = module.__spec__.loader = self.loader
        self.loader.exec_module(module)
        module.knownfiles = [f"{FACTS}/mime.types"]


class Environment(os._Environ):  # type: ignore[type-arg]
    def __getitem__(self, key: Any) -> Any:
        try:
            return super().__getitem__(key)
        except KeyError:
            name = os.fsdecode(key)
            if name in unread_names:
                unread_names.remove(name)
                if (value := sent_value(name)) is not None:
                    os.environ[name] = value
                    return self[key]
            # This is the last variable that `getpass` tries before it asks who the sandbox's user is.
            if name == "USERNAME" and is_getpass(sys._getframe(1).f_back):
                if value := sent_value("login"):
                    return value
            if name not in USER_VARIABLES:
                note("variable" if is_users_look(sys._getframe()) else "package's-variable", name)
            raise

    def __iter__(self) -> Iterator[Any]:
        if is_users_look(sys._getframe()):
            note("variables", "")
        return super().__iter__()


def is_getpass(frame: FrameType | None) -> bool:
    return frame is not None and frame.f_globals.get("__name__") == "getpass"


def sent_value(name: str) -> str | None:
    if not probe(stat.S_IFREG, f"{FACTS}/{name}"):
        return None
    with io.FileIO(f"{FACTS}/{name}") as file:
        return os.fsdecode(file.read())


class Watched:
    """A function that takes a path. The sandbox notes only the first missing name of one, and none in `/tmp`."""

    def __init__(self, function: Any, module: str) -> None:
        self.__wrapped__, self.__module__, self.__doc__ = function, module, function.__doc__
        self.__name__ = self.__qualname__ = function.__name__

    def __reduce__(self) -> str:
        return str(self.__name__)

    def __call__(self, *args: Any, **keywords: Any) -> Any:
        if self.__name__ == "listdir" and args and is_scan(args[0], sys._getframe(1)):
            return []
        try:
            result = self.__wrapped__(*args, **keywords)
        except FileNotFoundError as error:
            if keywords.get("dir_fd") is None:
                missed(error.filename)
            raise
        if result is False and args and not os.path.lexists(args[0]):
            missed(args[0])
        return result


def is_scan(path: object, caller: FrameType) -> bool:
    if not (isinstance(path, str) and str(caller.f_globals.get("__name__")).startswith(PACKAGE_SCANNERS)):
        return False
    return is_near(os.path.abspath(path)) and os.path.abspath(path) in map(os.path.abspath, sys.path)


def missed(path: object) -> None:
    if isinstance(path, str | bytes | os.PathLike) and path:
        whole = os.path.abspath(os.fsdecode(path))
        if (kind := kind_of_miss(sys._getframe())) == "path" or not is_near(whole):
            note(kind, whole)


def install() -> None:
    """Puts the project first on `sys.path`, where a script's folder is, and watches imports and variables."""
    sys.path_hooks.insert(0, FolderFinder)
    sys.path.insert(0, MOUNT)
    sys.meta_path[:] = [MimeTypesFinder(), *sys.meta_path, LastFinder]
    os.environ.__class__ = os.environb.__class__ = Environment


def install_natively() -> None:
    install()
    watch_paths()


def watch_paths() -> None:
    """crates/python/guest/files.c does this for an async task."""
    for name in ("access", "listdir", "lstat", "open", "scandir", "stat"):
        plain = getattr(os, name)
        setattr(os, name, watched := Watched(plain, "os"))
        for able in (os.supports_dir_fd, os.supports_effective_ids, os.supports_fd, os.supports_follow_symlinks):
            able.update([watched] * (plain in able))
    builtins.open = io.open = Watched(io.open, "io")
