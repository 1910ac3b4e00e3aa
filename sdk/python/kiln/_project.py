"""Imports a project's files, from the tree that comes last among each task's objects.

A cached task runs again if anything that it looked at has changed. Python's own finder lists
folders, so any new file would run every task again. This one looks up only the paths that it needs.
"""

from __future__ import annotations

import importlib
import os
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import CodeType

import _kiln

ROOT = "/project"
NATIVE_PACKAGES = "PIL cv2 matplotlib numpy pandas scipy skimage sklearn torch".split()

# The id of the project's tree, which each child is given in turn.
code: int | None = None


class Loader(SourceFileLoader):
    def get_code(self, fullname: str | None) -> CodeType:
        """There is no bytecode to look for."""
        return self.source_to_code(self.get_data(self.path), self.path)


class Finder:
    @staticmethod
    def find_spec(name: str, path: Sequence[str] | None = None, target: object = None) -> ModuleSpec | None:
        for folder in [ROOT] if path is None else path:
            stem = f"{folder}/{name.rpartition('.')[2]}"
            is_folder = os.path.isdir(stem)
            for file in [f"{stem}/__init__.py"] * is_folder + [f"{stem}.py"]:
                if os.path.isfile(file):
                    spec = ModuleSpec(name, Loader(name, file), origin=file)
                    spec.has_location = True
                    spec.submodule_search_locations = None if file == f"{stem}.py" else [stem]
                    return spec
            if is_folder:
                spec = ModuleSpec(name, None)
                spec.submodule_search_locations = [stem]
                return spec
        return None


def install() -> None:
    """Puts the finder last, so that importing the standard library never looks at the project."""
    sys.meta_path.remove(PathFinder)
    sys.meta_path.append(Finder)


def mount(tree: int) -> None:
    global code
    code = tree
    _kiln.mount(ROOT, tree)


def check_names() -> None:
    """Refuses a file that would hide one of Python's own modules anywhere else, and here is hidden by it."""
    for file in os.listdir(ROOT):
        name = file.removesuffix(".py")
        if name != file or os.path.isfile(f"{ROOT}/{file}/__init__.py"):
            if any(it.find_spec(name, None) for it in sys.meta_path if it is not Finder):
                raise ImportError(f"{file} has the name of one of Python's own modules, or of Kiln's; rename it")


def defined(name: str) -> object:
    """What `module.function` names, or None."""
    module, _, function = name.rpartition(".")
    return getattr(sys.modules.get(module) or importlib.import_module(module), function, None)


def advice_for(error: ModuleNotFoundError) -> str:
    """Says what to do about a missing module. The error itself stays as code that catches it expects."""
    package = (error.name or "").partition(".")[0]
    if package in NATIVE_PACKAGES:
        return (
            f"{package} has native code, and a Python task runs as WebAssembly, which cannot load that. "
            "Use only the standard library and pure Python here, and run such work with `kiln exec --image`"
        )
    if package in sys.stdlib_module_names:
        return "That part of the standard library is not in Kiln's Python, which runs as WebAssembly"
    return (
        "A task can import the standard library, and the Python files and packages beside the file "
        "that `kiln run` was given. It cannot see what pip has installed; copy a pure-Python package there"
    )
