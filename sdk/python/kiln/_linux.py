"""Gives an async task the answers of 64-bit Linux, where WASI's and wasm32's would silently differ.

journal/python-on-wasm32.md says what cannot be made so.
"""

from __future__ import annotations

import array
import builtins
import copyreg
import functools
import math
import os
import random
import struct
import sys
from collections.abc import Callable
from typing import Any

from . import _host, _project

UMASK = 0o022
HASH_MODULUS = 2**61 - 1
XX_PRIMES = (11400714785074694791, 14029467366897019727, 2870177450012600261)
# The C types that have 64 bits on Linux, and those that have here. Both are aligned to eight bytes.
WIDER = str.maketrans("lLnNP", "qQqQQ")

plain_access, plain_mkdir, plain_open, plain_seed = os.access, os.mkdir, os.open, random.Random.seed
plain_hash = builtins.hash
PlainArray: Any = array.array


def chmod(path: Any, mode: int, *, dir_fd: int | None = None, follow_symlinks: bool = True) -> None:
    _host.mode_for_utime(mode & 0o7777)
    try:
        os.utime(path, ns=(0, 0), dir_fd=dir_fd, follow_symlinks=follow_symlinks)
    finally:
        _host.mode_for_utime(-1)


def access(path: Any, mode: int, *, effective_ids: bool = False, **place: Any) -> bool:
    return plain_access(path, os.F_OK, **place) and os.stat(path, **place).st_mode >> 6 & mode == mode


def mkdir(path: Any, mode: int = 0o777, *, dir_fd: int | None = None) -> None:
    plain_mkdir(path, dir_fd=dir_fd)
    if mode != 0o777:
        chmod(path, mode & ~UMASK, dir_fd=dir_fd)


def open(path: Any, flags: int, mode: int = 0o777, *, dir_fd: int | None = None) -> int:
    with _project.unwatched():
        is_new = flags & os.O_CREAT and not plain_access(path, os.F_OK, dir_fd=dir_fd)
    descriptor = plain_open(path, flags, dir_fd=dir_fd)
    if is_new:
        chmod(descriptor, mode & ~UMASK)
    return descriptor


@functools.lru_cache(256)
def widened(layout: Any) -> Any:
    text = layout.decode() if isinstance(layout, bytes) else layout
    return text.translate(WIDER) if isinstance(text, str) and not text.startswith(tuple("<>=!")) else layout


def with_wide_layout(function: Callable[..., Any]) -> Callable[..., Any]:
    return functools.wraps(function)(lambda layout, /, *args, **more: function(widened(layout), *args, **more))


class Struct(struct.Struct):
    def __init__(self, format: str | bytes) -> None:
        super().__init__(widened(format))


class ArrayType(type):
    def __instancecheck__(cls, it: object) -> bool:
        return isinstance(it, PlainArray) if cls is Array else super().__instancecheck__(it)


class Array(PlainArray, metaclass=ArrayType):  # type: ignore[misc]
    def __new__(cls, typecode: str, *initial: Any) -> Any:
        wide = typecode.translate(WIDER) if typecode in ("l", "L") else typecode
        return PlainArray.__new__(PlainArray if cls is Array else cls, wide, *initial)


def wide_hash(it: Any) -> int:
    """Linux's hash of a number, or of a tuple of numbers. Those of most other things differ from run to run there."""
    method: object = type(it).__hash__
    if method is tuple.__hash__:
        # This is xxHash, as CPython applies it to a tuple.
        total = XX_PRIMES[2]
        for part in it:
            total = (total + wide_hash(part) * XX_PRIMES[1]) % 2**64
            total = (total << 31 | total >> 33) * XX_PRIMES[0] % 2**64
        total = (total + (len(it) ^ XX_PRIMES[2] ^ 3527539)) % 2**64
        return 1546275796 if total == 2**64 - 1 else total - (total >> 63 << 64)
    if method is int.__hash__ or (method is float.__hash__ and math.isfinite(it)):
        above, below = it.as_integer_ratio()
        size: int = abs(above) * pow(below, -1, HASH_MODULUS) % HASH_MODULUS
        return size if above >= 0 else -2 if size == 1 else -size
    return plain_hash(it)


def hash(it: object, /) -> int:
    """A `__hash__` method must agree with the hashes that sets and dicts compute in C."""
    caller = sys._getframe(1).f_code
    return wide_hash(it) if caller.co_name != "__hash__" and _project.path_of(caller.co_filename) else plain_hash(it)


def seed(self: random.Random, a: Any = None, version: int = 2) -> None:
    """A float's seed is its hash, without the sign."""
    plain_seed(self, wide_hash(a) % 2**64 if isinstance(a, float) else a, version)


def attribute_of_sys(name: str) -> int:
    """The standard library passes `sys.maxsize` to C, so only the user's code is told Linux's."""
    if name != "maxsize":
        raise AttributeError(f"module 'sys' has no attribute {name!r}", name=name, obj=sys)
    return 2**63 - 1 if _project.path_of(sys._getframe(1).f_code.co_filename) else 2**31 - 1


def install() -> None:
    for function in (access, chmod, mkdir, open):
        for able in (os.supports_dir_fd, os.supports_follow_symlinks):
            able.update([function] * (getattr(os, function.__name__) in able))
        setattr(os, function.__name__, function)
    os.fchmod = lambda fd, mode: chmod(fd, mode)
    for name in ("calcsize", "iter_unpack", "pack", "pack_into", "unpack", "unpack_from"):
        setattr(struct, name, with_wide_layout(getattr(struct, name)))
    vars(struct)["Struct"], vars(array)["array"] = Struct, Array
    # Pickle would look for the plain type under the name that `Array` has taken.
    copyreg.pickle(PlainArray, lambda it: (Array, (it.typecode, it.tobytes())))
    type.__setattr__(random.Random, "seed", seed)
    vars(builtins)["hash"] = hash
    del vars(sys)["maxsize"]
    vars(sys)["__getattr__"] = attribute_of_sys
