"""Runs a package that an async task skips, if it is all Python, for what its import does to the standard library.

Its names stay lost, since it may have taken other branches here than it does with its own dependencies.
"""

from __future__ import annotations

import contextlib
import functools
import importlib
import os
import sys

from . import _home, _project


@functools.cache
def run_for_effects(module: str) -> None:
    package = module.partition(".")[0]
    if package in _project.NATIVE_PACKAGES or package in sys.stdlib_module_names:
        return
    with _project.unwatched():
        for folder in _home.package_folders():
            if os.path.isfile(f"{folder}/{package}.py") or is_all_python(f"{folder}/{package}"):
                return run_from(folder, module)


def is_all_python(folder: str) -> bool:
    return os.path.isdir(folder) and not any(it.endswith(".so") for *_, names in os.walk(folder) for it in names)


# The packages' modules that have run, so that none runs twice. Those with native code cannot.
hidden: dict[str, object] = dict.fromkeys(_project.NATIVE_PACKAGES)


def run_from(folder: str, module: str) -> None:
    modules: dict[str, object] = sys.modules  # type: ignore[assignment]
    before = set(modules)
    modules.update({name: it for name, it in hidden.items() if name not in before})
    sys.path.append(folder)
    try:
        # It goes as far as WebAssembly lets it.
        with contextlib.suppress(Exception):
            importlib.import_module(module)
    finally:
        sys.path.remove(folder)
        for name in modules.keys() - before:
            if name.partition(".")[0] not in sys.stdlib_module_names and not _project.is_own(modules[name]):
                hidden[name] = modules.pop(name)
