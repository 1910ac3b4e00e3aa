"""Lets a WebAssembly task import a file of native tasks, though that file imports numpy.

Such a file runs one top-level statement at a time. A statement that needs a missing package, or a lost
name, is *skipped*, and the names that it defines are *lost*. Reading a lost name fails the task, even if
the error is caught. Only a definition can be skipped, and only if `_reach` finds that it could change
nothing else. Otherwise the import fails. Nothing stands in for a value, so no value can be wrong.
journal/python-native.md has the alternatives.
"""

from __future__ import annotations
import __future__

import ast
import builtins
import gc
import re
import sys
import traceback
from collections.abc import Iterator
from importlib.machinery import SourceFileLoader
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any, NoReturn

from . import _files, _project, _values
from ._effects import run_for_effects
from ._errors import FatalError, fatal_errors
from ._reach import Codes, Lost, Names, Reach, Unbounded, lost_in
from ._tasks import Decorator, NativeDecorator, task

ADVICE = "move that statement into a function that your native tasks call, which `functools.cache` can run just once"
# At a file's top level, these list its names if they are given no argument.
LISTERS = {"dir", "locals", "vars"}
Definition = ast.FunctionDef | ast.AsyncFunctionDef
# Any other statement, such as a bare call, is there for its effects.
SKIPPABLE = Definition | ast.ClassDef | ast.Assign | ast.AnnAssign | ast.AugAssign | ast.Delete | ast.Assert

# The files that are running a statement, outermost first.
importing: list[str] = []
# The packages that an import has failed to find.
absent: set[str] = set()
# The code that skipped statements could have handed to a package, which any later one could call.
exposed: Codes = {}


def refuse(message: str, package: str | None = None, *_: object) -> NoReturn:
    fatal_errors.append(FatalError(message, package))
    raise fatal_errors[-1]


class Builtins(dict[str, Any]):
    """Python looks here for a name that a file's globals lack."""

    def __init__(self) -> None:
        super().__init__(vars(builtins))
        self.lost: dict[str, Lost] = {}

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


class Loader(SourceFileLoader):
    def get_code(self, fullname: str | None) -> CodeType:
        """There is no bytecode to look for."""
        return self.source_to_code(self.get_data(self.path), self.path)

    def exec_module(self, module: ModuleType) -> None:
        if not _project.path_of(self.path):
            return exec(self.get_code(None), vars(module))
        execute(self.get_data(self.path), self.path, module)
        _values.remember_classes(vars(module).values())


def execute(source: bytes, path: str, module: ModuleType) -> None:
    """Runs a file's top level."""
    # Most files of async tasks need not be parsed twice.
    tree = ast.parse(source, path) if importing or re.search(rb"(?<!async )\bdef\b|import\s*\*", source) else None
    code = compile(tree or source, path, "exec", dont_inherit=True)
    if not (tree and (importing or any(may_need_packages(it) for it in tree.body))):
        return exec(code, vars(module))
    fallback = vars(module)["__builtins__"] = Builtins()
    importing.append(path)
    try:
        for node in statements(tree, module):
            flags = code.co_flags & __future__.annotations.compiler_flag
            if fallback.lost and isinstance(node, ast.FunctionDef):
                drop_lost_defaults(node, vars(module))
            # A plain `def` can be skipped, whatever its body.
            if fallback.lost and not (flags or (isinstance(node, Definition) and only_defines(node, vars(module)))):
                quote_hints(node, vars(module))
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


def drop_lost_defaults(node: ast.FunctionDef, names: Names) -> None:
    """A native task computes its own defaults, so its caller needs only to know which parameters have one."""
    calls = [it for it in node.decorator_list if isinstance(it, ast.Call) and value_of(it.func, names) is task]
    if len(calls) == len(node.decorator_list) == 1 and any(it.arg == "image" for it in calls[0].keywords):
        defaults: list[Any]
        for defaults in (node.args.defaults, node.args.kw_defaults):
            for at, default in enumerate(defaults):
                if default and needs_lost_name(default, names):
                    defaults[at] = ast.copy_location(ast.Constant(...), default)


def needs_lost_name(expression: ast.expr, names: Names) -> bool:
    """Whether it needs a lost name, and calls nothing."""
    parts = list(ast.walk(expression))
    is_lost = any(isinstance(it, ast.Name) and lost_in(names, it.id) for it in parts)
    return is_lost and not any(isinstance(it, ast.Call | ast.NamedExpr) for it in parts)


def quote_hints(node: ast.AST, names: Names) -> None:
    """Makes a string of each type hint that needs a lost name. Evaluating that string fails the task."""
    if isinstance(node, ast.arg | ast.AnnAssign) and node.annotation:
        node.annotation = quoted(node.annotation, names)
    elif isinstance(node, Definition):
        node.returns = node.returns and quoted(node.returns, names)
        quote_hints(node.args, names)
    elif not isinstance(node, ast.expr):
        for child in ast.iter_child_nodes(node):
            quote_hints(child, names)


def quoted(hint: ast.expr, names: Names) -> ast.expr:
    if not needs_lost_name(hint, names):
        return hint
    for it in [it for it in ast.walk(hint) if isinstance(it, ast.Name) and lost_in(names, it.id)]:
        # For a class, `typing.get_type_hints` uses other builtins, and a bare name would only raise NameError.
        it.id = f"__builtins__[{it.id!r}]"
    return ast.copy_location(ast.Constant(ast.unparse(hint)), hint)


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
    lose_listers(node, code, names["__builtins__"])
    package = package_needed_by(code, names)
    if package is None:
        return
    place = f"{_project.path_of(code.co_filename)}:{node.lineno}"
    try:
        if any(isinstance(it, ast.alias) and it.name == "*" for it in ast.walk(node)):
            refuse(f"{place} needs {package}, which only native tasks have, and imports `*`; import each name instead")
        if not names["__builtins__"].lost and is_kept(names):
            raise Unbounded("follows one that keeps `globals()` or `vars()`")
        if isinstance(node, ast.Import | ast.ImportFrom):
            lose_import(node, module, package)
        else:
            skip(node, code, module, place, package)
    except Unbounded as why:
        problem = f"{place} needs {package}, which only native tasks have. An async task cannot skip it, since it {why}"
    else:
        return
    refuse(f"{problem}; {ADVICE}")


def is_kept(names: Names) -> bool:
    """Whether the user's code holds a file's globals as a dict, in which a lost name would just be absent."""
    return not all(isinstance(it, FunctionType | ModuleType | FrameType) for it in gc.get_referrers(names))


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
    before, package = len(fatal_errors), None
    try:
        exec(code, names)
    except Exception as error:
        if isinstance(error, ModuleNotFoundError):
            package = package_behind(error)
            absent.update([package] if package else [])
        elif isinstance(error, NameError) and error.name in names["__builtins__"].lost:
            # `del` does not look among the builtins.
            package = names["__builtins__"].lost[error.name].package
        if not (package or fatal_errors[before:]):
            raise
    for met in fatal_errors[before:]:
        if met.package is None:
            raise met
        # Its frames hold the statement's objects, whose references `_reach` counts.
        package, met.__traceback__ = met.package, None
        absent.add(package)
    del fatal_errors[before:]
    return package


def lose_import(node: ast.Import | ast.ImportFrom, module: ModuleType, package: str) -> None:
    [alias] = node.names
    name = alias.asname or alias.name.partition(".")[0]
    message = (
        f"`{name}` exists only in native tasks, since WebAssembly has no {package}; "
        "use it only in a plain `def` under `@kiln.task(image=...)`"
    )
    lost = Lost(message, package, {})
    whole_name = alias.name if isinstance(node, ast.Import) else "" if node.level else node.module or ""
    if whole_name.partition(".")[0] == package:
        run_for_effects(whole_name)
    if isinstance(node, ast.ImportFrom) and (node.level or (node.module or "").partition(".")[0] not in absent):
        lost = lost_in(vars(source_of(node, module)), alias.name) or lost
    lose(module, name, lost)


def skip(node: ast.stmt, code: CodeType, module: ModuleType, place: str, package: str) -> None:
    names, body = vars(module), Codes()
    reach = Reach(names, is_absent)
    if not (isinstance(node, SKIPPABLE) or is_optional_import(node)):
        raise Unbounded("is not an import, an assignment, a `def` or a `class`")
    if isinstance(node, Definition) and only_defines(node, names):
        # It would keep its defaults, and its body waits for a call.
        for default in filter(None, [*node.args.defaults, *node.args.kw_defaults]):
            reach.scan(compile(ast.Expression(default), code.co_filename, "eval"), names, is_top_level=True)
        reach.doomed.add(node.name)
        body = {id(it): (it, names) for it in code.co_consts if isinstance(it, CodeType)}
    else:
        reach.scan(code, names, is_top_level=True)
        reach.add_codes(exposed)
        if _files.has_written:
            raise Unbounded("could change a file that has been written already")
        _files.skipped = _files.skipped or f"{place} needs {package}, which only native tasks have"
    exposed.update(reach.codes)
    for name in sorted(reach.doomed):
        lose(module, name, Lost(skipped(name, place, package), package, body))


def is_optional_import(node: ast.stmt) -> bool:
    """Whether it is a `try` with an import, whose branches only bind names."""
    inner = [it for it in ast.walk(node) if isinstance(it, ast.stmt)]
    return (
        isinstance(node, ast.Try)
        and any(isinstance(it, ast.Import | ast.ImportFrom) for it in node.body)
        and all(isinstance(it, ast.Try | ast.Import | ast.ImportFrom | ast.Assign | ast.Pass) for it in inner)
    )


def skipped(name: str, place: str, package: str) -> str:
    return (
        f"an async task cannot use `{name}`, since {place} could set or change it, "
        f"and needs {package}, which only native tasks have; {ADVICE}"
    )


def lose(module: ModuleType, name: str, lost: Lost) -> None:
    fallback = vars(module)["__builtins__"]
    # `globals()` would show the name as never defined.
    unlisted = Lost(f"the names of `{module.__name__}` cannot be listed: {lost.message}", lost.package, {})
    for it, why in [(name, lost), ("globals", unlisted)]:
        fallback.pop(it, None)
        fallback.lost[it] = why
    vars(module).pop(name, None)
    module.__class__ = PartialModule


def is_absent(module: str) -> bool:
    package = module.partition(".")[0]
    return package in absent or (bool(package) and not any(it.find_spec(package, None) for it in sys.meta_path))


def only_defines(function: Definition, names: Names) -> bool:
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
