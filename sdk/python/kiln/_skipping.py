"""Lets a WebAssembly task import a file of native tasks, though that file imports numpy.

Such a file runs one top-level statement at a time. A statement that needs a missing package, or a lost
name, is *skipped*: every name that it could have assigned, or whose object it could have changed, is
*lost*. Reading a lost name fails the task, even if the error is caught. If `_reach` cannot bound the
statement's effects, so does the import. Nothing stands in for a value, so no value can be wrong.
journal/python-native.md has the alternatives.
"""

from __future__ import annotations
import __future__

import ast
import builtins
import re
import sys
import traceback
from collections.abc import Iterator
from types import CodeType, ModuleType
from typing import Any, NoReturn

from . import _project, _reach
from ._reach import ABSENT, Codes, Names, Reach, is_constant
from ._tasks import Decorator, NativeDecorator, task

ADVICE = "move that statement into a function that your native tasks call, which `functools.cache` can run just once"
# At a file's top level, these list its names if they are given no argument.
LISTERS = {"dir", "locals", "vars"}

# The files that are running a statement, outermost first.
importing: list[str] = []
# The packages that an import has failed to find.
absent: set[str] = set()
# The code that skipped statements could have handed to a package, which any later one could call.
exposed: Codes = {}
# The errors that have been raised, and that skipping a statement has not dealt with. Any fails the task.
raised: list[NativeOnlyError] = []


class NativeOnlyError(Exception):
    """`package` is to blame. With None, skipping the statement that met this error is no way out."""

    __module__ = "kiln"

    def __init__(self, message: str, package: str | None) -> None:
        super().__init__(message)
        self.package = package


def refuse(message: str, package: str | None = None) -> NoReturn:
    raised.append(NativeOnlyError(message, package))
    raise raised[-1]


class Builtins(dict[str, Any]):
    """Python looks here for a name that a file's globals lack."""

    def __init__(self) -> None:
        super().__init__(vars(builtins))
        # The arguments of `refuse`, by name.
        self.lost: dict[str, tuple[str, str]] = {}

    def __missing__(self, name: str) -> Any:
        return refuse(*self.lost[name]) if name in self.lost else vars(builtins)[name]


class PartialModule(ModuleType):
    def __getattribute__(self, name: str) -> Any:
        names = super().__getattribute__("__dict__")
        if name not in names and name in names["__builtins__"].lost:
            refuse(*names["__builtins__"].lost[name])
        # `vars(module)` and `import *` read this. Libraries such as `dataclasses` only look names up in it.
        if name == "__dict__" and _project.path_of(sys._getframe(1).f_code.co_filename):
            refuse(*names["__builtins__"].lost["globals"])
        return super().__getattribute__(name)

    def __dir__(self) -> list[str]:
        return [*{*super().__dir__(), *vars(self)["__builtins__"].lost}]


def execute(source: bytes, path: str, module: ModuleType) -> None:
    """Runs a file's top level."""
    # Most files of async tasks need not be parsed twice.
    tree = ast.parse(source, path) if importing or re.search(rb"(?<!async )\bdef\b|import\s*\*", source) else None
    code = compile(tree or source, path, "exec", dont_inherit=True)
    if not (tree and (importing or any(may_need_packages(it) for it in tree.body))):
        return exec(code, vars(module))
    vars(module)["__builtins__"] = Builtins()
    importing.append(path)
    try:
        for node in statements(tree, module):
            flags = code.co_flags & __future__.annotations.compiler_flag
            run(node, compile(ast.Module([node], []), path, "exec", flags, dont_inherit=True), module)
    finally:
        importing.pop()


def may_need_packages(node: ast.AST) -> bool:
    """Whether it may define a native task, or import all the names of a file that does."""
    match node:
        case ast.FunctionDef(decorator_list=decorators):
            return bool(decorators)
        case ast.keyword(arg="image") | ast.alias(name="*"):
            return True
        case ast.AsyncFunctionDef() | ast.ClassDef():
            return False
    return any(may_need_packages(it) for it in ast.iter_child_nodes(node))


def statements(tree: ast.Module, module: ModuleType) -> Iterator[ast.stmt]:
    """Each import that this gives binds one name, so that it is lost alone."""
    for node in tree.body:
        match node:
            case ast.Import(aliases):
                yield from (ast.copy_location(ast.Import([it]), node) for it in aliases)
            case ast.ImportFrom(name, aliases, level):
                if aliases[0].name == "*":
                    aliases = [ast.copy_location(ast.alias(it), node) for it in names_for_star(node, module)]
                yield from (ast.copy_location(ast.ImportFrom(name, [it], level), node) for it in aliases)
            case ast.Expr(ast.Constant()) if node is not tree.body[0]:
                # Alone, it would be taken for the file's docstring.
                pass
            case _:
                yield node


def source_of(node: ast.ImportFrom, module: ModuleType) -> ModuleType:
    return __import__(node.module or "", vars(module), None, ["__name__"], node.level)


def names_for_star(node: ast.ImportFrom, module: ModuleType) -> list[str]:
    try:
        source = source_of(node, module)
    except ModuleNotFoundError:
        return ["*"]
    return getattr(source, "__all__", [it for it in dir(source) if not it.startswith("_")])


def run(node: ast.stmt, code: CodeType, module: ModuleType) -> None:
    names = vars(module)
    function = node if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef) and only_defines(node, names) else None
    reach = Reach(code, names, runs_code=not function)
    module_count = len(sys.modules)
    lose_listers(node, code, names["__builtins__"])
    package = package_needed_by(code, names)
    if any(_project.path_of(vars(it).get("__file__") or "") for it in list(sys.modules.values())[module_count:]):
        # A file that this one has imported may have imported this one in turn, and kept its objects.
        for (holder, _), group in _reach.groups.items():
            group.is_unbounded |= holder == id(names) and any(it in names for _, it in group.members)
    if package is None:
        return reach.join()

    place = f"{_project.path_of(code.co_filename)}:{node.lineno}"
    if isinstance(node, ast.Import | ast.ImportFrom) and reach.assigned:
        lose_import(node, reach, module, package)
    elif function:
        lose(module, function.name, skipped(function.name, place, package), package)
        reach.members |= reach.assigned
        reach.join()
    else:
        skip(reach, module, place, package, has_star=any(is_star(it) for it in ast.walk(node)))


def lose_listers(node: ast.stmt, code: CodeType, fallback: Builtins) -> None:
    """Like `globals()`, these would show a lost name as never defined."""
    if fallback.lost and (used := LISTERS.intersection(code.co_names)):
        for it in ast.walk(node):
            match it:
                case ast.Call(ast.Name(name), []) if name in used:
                    fallback.pop(name, None)
                    fallback.lost[name] = fallback.lost["globals"]


def package_needed_by(code: CodeType, names: Names) -> str | None:
    """Runs a statement as far as it can go."""
    before, package = len(raised), None
    try:
        exec(code, names)
    except Exception as error:
        if isinstance(error, ModuleNotFoundError):
            package = package_behind(error)
            absent.update([package] if package else [])
        elif isinstance(error, NameError) and error.name in names["__builtins__"].lost:
            # `del` does not look among the builtins.
            _, package = names["__builtins__"].lost[error.name]
        if not (package or raised[before:]):
            raise
    for met in raised[before:]:
        if met.package is None:
            raise met
        package = met.package
    del raised[before:]
    return package


def lose_import(node: ast.Import | ast.ImportFrom, reach: Reach, module: ModuleType, package: str) -> None:
    [(_, name)] = reach.assigned
    message = (
        f"`{name}` exists only in native tasks, since WebAssembly has no {package}; "
        "use it only in a plain `def` under `@kiln.task(image=...)`"
    )
    if isinstance(node, ast.ImportFrom) and (node.level or (node.module or "").partition(".")[0] not in absent):
        source, original = vars(source_of(node, module)), node.names[0].name
        message, _ = getattr(source.get("__builtins__"), "lost", {}).get(original, (message, package))
        if group := _reach.groups.get((id(source), original)):
            _reach.groups[id(vars(module)), name] = group
            group.members[id(vars(module)), name] = vars(module)
    lose(module, name, message, package)


def skip(reach: Reach, module: ModuleType, place: str, package: str, has_star: bool) -> None:
    reach.add_codes(exposed)
    exposed.update(reach.codes)
    changed = {key: it for key, it in reach.members.items() if not is_constant(it.get(key[1], ABSENT))}
    doomed = changed | reach.assigned
    is_elsewhere = any(names is not vars(module) and name in names for (_, name), names in doomed.items())
    if has_star:
        refuse(f"{place} needs {package}, which only native tasks have, and imports `*`; import each name instead")
    if reach.is_unbounded or is_elsewhere or not all(is_harmless_import(it) for it in reach.imports):
        refuse(
            f"{place} needs {package}, which only native tasks have, and could change something outside its file "
            f"that an async task uses; {ADVICE}"
        )
    for (_, name), names in doomed.items():
        if names is vars(module) and (name in names or name not in names["__builtins__"].lost):
            lose(module, name, skipped(name, place, package), package)


def skipped(name: str, place: str, package: str) -> str:
    return (
        f"an async task cannot use `{name}`, since {place} could set or change it, "
        f"and needs {package}, which only native tasks have; {ADVICE}"
    )


def lose(module: ModuleType, name: str, message: str, package: str) -> None:
    fallback = vars(module)["__builtins__"]
    # `globals()` would show the name as never defined.
    for it, why in [(name, message), ("globals", f"the names of `{module.__name__}` cannot be listed: {message}")]:
        fallback.pop(it, None)
        fallback.lost[it] = why, package
    vars(module).pop(name, None)
    module.__class__ = PartialModule


def is_harmless_import(name: str) -> bool:
    package = name.partition(".")[0]
    if package in absent or _reach.is_stateless(package):
        return True
    return bool(package) and not any(it.find_spec(package, None) for it in sys.meta_path)


def is_star(node: ast.AST) -> bool:
    return isinstance(node, ast.alias) and node.name == "*"


def only_defines(function: ast.FunctionDef | ast.AsyncFunctionDef, names: Names) -> bool:
    """Whether the `def` calls nothing but `kiln.task`."""
    parts: list[ast.AST | None] = [function.args, function.returns]
    for decorator in function.decorator_list:
        if isinstance(decorator, ast.Call):
            parts += [*decorator.args, *decorator.keywords]
            decorator = decorator.func
        value = value_of(decorator, names)
        if not (value is task or isinstance(value, Decorator | NativeDecorator)):
            return False
    return not any(isinstance(it, ast.Call | ast.NamedExpr) for part in parts if part for it in ast.walk(part))


def value_of(node: ast.expr, names: Names) -> object:
    """What a name such as `kiln.task` stands for, or None."""
    if isinstance(node, ast.Attribute) and isinstance(module := value_of(node.value, names), ModuleType):
        return vars(module).get(node.attr)
    return names.get(node.id) if isinstance(node, ast.Name) else None


def package_behind(error: ModuleNotFoundError) -> str | None:
    """The package that the user's own line asked for, such as `ctypes` where `_ctypes` is missing."""
    name = None
    for frame, _ in traceback.walk_tb(error.__traceback__):
        if _project.path_of(frame.f_code.co_filename):
            name = None
        elif frame.f_code.co_name == "<module>":
            name = name or frame.f_globals["__name__"]
    package = (name or error.name or "").partition(".")[0]
    return None if package in sys.modules else package
