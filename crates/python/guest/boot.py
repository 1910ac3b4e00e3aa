"""Runs once, before the snapshot is taken.

The top of this file runs when Python is only half started, and can import only what is built in.
"""

import marshal
import sys
import zlib

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from importlib.machinery import ModuleSpec
    from types import ModuleType

    from _typeshed import ReadableBuffer

    # main.c sets this. `library` in src/interpreter.rs describes it.
    LIBRARY = memoryview(b"")
else:
    from _frozen_importlib import ModuleSpec

PYC_HEADER_BYTES = 16
# Every task pays for these in memory, and none in time. The SDK's own imports come with them.
PRELOADED = "collections encodings.ascii encodings.latin_1 encodings.utf_8_sig hashlib json math random re"


class Library:
    """Imports the standard library and the SDK, which are compressed in the module's own memory."""

    def __init__(self, rest: memoryview) -> None:
        self.files: dict[str, memoryview] = {}
        while rest:
            path, rest = self.split(rest)
            self.files[bytes(path).decode()], rest = self.split(rest)

    @staticmethod
    def split(data: memoryview) -> tuple[memoryview, memoryview]:
        end = 4 + int.from_bytes(data[:4], "little")
        return data[4:end], data[end:]

    def find_spec(self, name: str, path: object = None, target: object = None) -> "ModuleSpec | None":
        for ending in (".pyc", "/__init__.pyc", ".py", "/__init__.py"):
            file = name.replace(".", "/") + ending
            if file in self.files:
                return ModuleSpec(name, self, origin=file, is_package="/" in ending)  # type: ignore[arg-type]
        return None

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: "ModuleType") -> None:
        assert module.__spec__ and module.__spec__.origin
        file = module.__spec__.origin
        data = zlib.decompress(self.files[file])
        module.__file__ = "/python/" + file.removesuffix("c")
        is_compiled = file.endswith(".pyc")
        code = marshal.loads(data[PYC_HEADER_BYTES:]) if is_compiled else compile(data, module.__file__, "exec")
        try:
            exec(code, module.__dict__)
        except ModuleNotFoundError:
            # A module such as `sqlite3` is here without its half in C.
            if watch := sys.modules.get("kiln._watch"):
                watch.missed_module(module.__name__)
            raise


library = Library(LIBRARY)
sys.meta_path.append(library)


def prepare() -> "Callable[..., object]":
    """Does all that tasks have in common, and gives the function that runs one."""
    import io
    import os
    import site

    class Stream(io.RawIOBase):
        """Python would open its own, but that takes calls which only a task can make."""

        def __init__(self, descriptor: int) -> None:
            self.descriptor = descriptor

        def writable(self) -> bool:
            return True

        def write(self, data: "ReadableBuffer", /) -> int:
            return os.write(self.descriptor, data)

    sys.stdin = io.StringIO()
    sys.stdout, sys.stderr = (
        io.TextIOWrapper(io.BufferedWriter(Stream(it)), "utf-8", "backslashreplace", line_buffering=True)
        for it in (1, 2)
    )
    site.setquit()
    # As at home, `sys.path` decides whether a module is the user's or the library's. Submodules are found last.
    sys.path[:] = ["/python"]
    sys.path_importer_cache["/python"] = library
    sys.meta_path.append(sys.meta_path.pop(sys.meta_path.index(library)))
    defer_seeding()
    for name in PRELOADED.split():
        __import__(name)
    from kiln import _main

    _main.warm_up()
    return _main.run


def defer_seeding() -> None:
    """Imports `random`, whose shared generator then seeds itself when a task first draws from it.

    A seed in the snapshot would give every task the same numbers. One that each task drew as it
    started would keep every result from other users, since Kiln does not share what chance made.
    """
    import random

    shared = vars(random)["_inst"]

    def deferred(name: str) -> "Callable[..., object]":
        def method(*args: object, **keywords: object) -> object:
            if shared.__class__ is not random.Random:
                shared.__class__ = random.Random
                vars(random).update((it, getattr(shared, it)) for it in names)
                if name not in ("seed", "setstate"):
                    shared.seed()
            return getattr(shared, name)(*args, **keywords)

        return method

    # Every other method draws through these.
    names = ("random", "getrandbits", "getstate", "setstate", "seed")
    methods = {name: deferred(name) for name in names}
    vars(random).update(methods)
    shared.__class__ = type("Unseeded", (random.Random,), {it: staticmethod(methods[it]) for it in names})


def freeze() -> list[object]:
    """Takes every object away from the garbage collector, and lists them to be made immortal."""
    import gc
    from types import CodeType

    gc.collect()
    found: dict[int, object] = {}
    unvisited = gc.get_objects()
    while unvisited:
        it = unvisited.pop()
        if id(it) not in found and it is not found and it is not unvisited:
            found[id(it)] = it
            unvisited += (it.co_consts, it.co_names) if isinstance(it, CodeType) else gc.get_referents(it)
    gc.freeze()
    return list(found.values())
