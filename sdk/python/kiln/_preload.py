"""Imports once for a whole batch what each of its items would import first.

That must be the same as importing it in each. So it covers only the imports with which the task's file begins, and
only of packages that are known to keep no random state, thread or open file from their import. Any other is
imported by each item. journal/python-items.md has the alternatives.
"""

from __future__ import annotations

import ast
import contextlib
import importlib
import importlib.util
import sys
from collections.abc import Iterator
from importlib.machinery import PathFinder
from pathlib import Path

from . import _project

PLAIN_PACKAGES = ("cv2", "kiln", "numpy", "pandas", "PIL", "scipy")
# Importing these does more than define things.
NOISY_MODULES = ("antigravity", "this")
# Pillow's plugins import these when a file is first opened. The plugins themselves change Pillow's tables.
FOR_PILLOW = "PIL.ImageChops PIL.ImageFile PIL.ImagePalette PIL.ImageSequence fractions zlib".split()


def is_plain(module: str) -> bool:
    package = module.partition(".")[0]
    return package in PLAIN_PACKAGES or (package in sys.stdlib_module_names and package not in NOISY_MODULES)


def preload(module: str) -> None:
    # If an import fails, each item tries it again, and reports the error.
    with contextlib.suppress(Exception):
        for name, members in leading_imports(module):
            package = name.partition(".")[0]
            spec = None if package in sys.modules else importlib.util.find_spec(package)
            if not is_plain(name) or (spec and _project.path_of(spec.origin or "")):
                break
            __import__(name, fromlist=members)
        if "PIL.Image" in sys.modules:
            for name in FOR_PILLOW:
                importlib.import_module(name)


def leading_imports(module: str) -> Iterator[tuple[str, list[str]]]:
    """Those that run before any other statement, in the packages above `module` and then in its own file."""
    path, names = None, module.split(".")
    for end in range(1, len(names) + 1):
        spec = PathFinder.find_spec(names[end - 1], path)
        assert spec
        path = list(spec.submodule_search_locations or [])
        for node in ast.parse(Path(spec.origin).read_bytes()).body if spec.origin else []:
            match node:
                case ast.Import(aliases):
                    yield from ((it.name, []) for it in aliases)
                case ast.ImportFrom(str(name), aliases, 0):
                    yield name, [it.name for it in aliases]
                case ast.Expr(ast.Constant()):
                    pass
                case _:
                    return


def reseed() -> None:
    """Python itself reseeds `random` in a forked process."""
    if generator := sys.modules.get("numpy.random"):
        generator.seed()
