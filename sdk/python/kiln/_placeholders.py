"""Lets a WebAssembly task import a file of native tasks, though that file imports numpy.

The caller needs only the tasks' names, settings and type hints. So if a file fails for want of a
package, its top level runs again with a placeholder for that package. That is accepted only if the
file turns out to define a native task. While the top level runs, whatever is computed from a
placeholder is another one. Any attempt to learn a value from one raises an error, and so does every use
afterwards. journal/python-native.md has the alternatives.
"""

from __future__ import annotations

import sys
import traceback
from importlib.machinery import ModuleSpec
from types import CodeType, ModuleType
from typing import Any, NoReturn

from . import _project
from ._tasks import NativeFunction

ARITHMETIC = "add sub mul matmul truediv floordiv mod pow lshift rshift and or xor".split()
DERIVING = [
    *ARITHMETIC,
    *(f"r{it}" for it in ARITHMETIC),
    *"neg pos abs invert lt le gt ge getitem setitem setattr".split(),
]
REVEALING = "bool int float index len iter contains str format bytes fspath enter exit instancecheck".split()

# The packages that have placeholders at the moment. It is empty except while a file is imported.
absent: list[str] = []


class Placeholder:
    """Stands for `name`, or for something that was computed from it."""

    def __init__(self, name: str) -> None:
        vars(self)["_name"] = name

    def _refuse(self, *_: object) -> NoReturn:
        advice = (
            "move this line into a function" if absent else "use it only in functions under `@kiln.task(image=...)`"
        )
        raise ImportError(
            f"`{self._name}` exists only in native tasks, and this code also runs as WebAssembly; {advice}"
        )

    def _derive(self, *_: object) -> Placeholder:
        return self if absent else self._refuse()

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        return Placeholder(f"{self._derive()._name}.{name}")

    def __call__(self, *args: object, **keywords: object) -> Placeholder:
        # The real call might have changed a list that it was given, as `np.random.shuffle` does.
        mutable = {id(it) for it in (*args, *keywords.values()) if isinstance(it, list | dict | set | bytearray)}
        names = sys._getframe(1).f_globals
        names.update({name: self._derive() for name, it in names.items() if id(it) in mutable})
        return self._derive()

    def __eq__(self, other: object) -> Any:
        # `typing` compares each hint with its own special forms.
        return self._derive() if isinstance(other, str | bytes | int | float | tuple | list) else NotImplemented

    __hash__ = object.__hash__

    def __mro_entries__(self, bases: object) -> tuple[()]:
        return ()

    def __repr__(self) -> str:
        return f"<placeholder for {self._name}>"


for names, method in [(DERIVING, Placeholder._derive), (REVEALING, Placeholder._refuse)]:
    for name in names:
        setattr(Placeholder, f"__{name}__", method)


class Importer:
    @staticmethod
    def find_spec(name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        is_absent = name.partition(".")[0] in absent
        return ModuleSpec(name, Importer, is_package=True) if is_absent else None  # type: ignore[arg-type]

    @staticmethod
    def create_module(spec: ModuleSpec) -> None:
        return None

    @staticmethod
    def exec_module(module: ModuleType) -> None:
        vars(module)["__getattr__"] = Placeholder(module.__name__).__getattr__


def execute(code: CodeType, module: ModuleType) -> None:
    """Runs a file's top level."""
    before = dict(vars(module))
    try:
        return exec(code, vars(module))
    except ImportError as error:
        # An outer file is being tried, and will try again itself.
        if absent or not package_behind(error):
            raise
        first = error
    try:
        failure = execute_without(first, code, module, before)
    finally:
        for name in [it for it in sys.modules if it.partition(".")[0] in absent]:
            del sys.modules[name]
        absent.clear()
    if has_native_task(module) and failure is None:
        return None
    # With no sign of a native task, the user meant the import to work here.
    raise failure if failure and "image" in words_of(code) else first


def execute_without(error: ImportError, code: CodeType, module: ModuleType, before: dict[str, Any]) -> Exception | None:
    sys.meta_path.insert(0, Importer)
    try:
        while (package := package_behind(error)) and package not in absent:
            absent.append(package)
            vars(module).clear()
            vars(module).update(before)
            try:
                exec(code, vars(module))
                return None
            except ImportError as next_error:
                error = next_error
        return error
    except Exception as other:
        return other
    finally:
        sys.meta_path.remove(Importer)


def package_behind(error: ImportError) -> str | None:
    """The package that the user's own line asked for, such as `ctypes` where `_ctypes` is missing."""
    if not isinstance(error, ModuleNotFoundError):
        return None
    name = None
    for frame, _ in traceback.walk_tb(error.__traceback__):
        if _project.path_of(frame.f_code.co_filename):
            name = None
        elif frame.f_code.co_name == "<module>":
            name = name or frame.f_globals["__name__"]
    package = (name or error.name or "").partition(".")[0]
    return None if package in sys.modules else package


def has_native_task(module: ModuleType) -> bool:
    return any(type(it) is NativeFunction and it.__module__ == module.__name__ for it in vars(module).values())


def words_of(code: CodeType) -> list[object]:
    """These include the keywords of the top level's calls."""
    return [word for it in code.co_consts if isinstance(it, tuple) for word in it]
