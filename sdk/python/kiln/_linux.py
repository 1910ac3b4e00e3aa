"""Gives an async task the answers of 64-bit Linux, where WASI's and wasm32's would silently differ.

crates/python/cpython.sh does so for hashes and packed data. journal/python-on-wasm32.md says what cannot be made so.
"""

from __future__ import annotations

import os
import sys
import time
from typing import Any

from . import _host, _project
from ._strftime import strftime

UMASK = 0o022

plain_access, plain_mkdir, plain_open = os.access, os.mkdir, os.open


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


def attribute_of_sys(name: str) -> int:
    """The standard library passes `sys.maxsize` to C, so only the user's code is told Linux's."""
    if name != "maxsize":
        raise AttributeError(f"module 'sys' has no attribute {name!r}", name=name, obj=sys)
    code = sys._getframe(1).f_code
    # That method must agree with the hash of a frozenset.
    return 2**63 - 1 if code.co_qualname == "Set._hash" or _project.path_of(code.co_filename) else 2**31 - 1


def install() -> None:
    for function in (access, chmod, mkdir, open):
        for able in (os.supports_dir_fd, os.supports_follow_symlinks):
            able.update([function] * (getattr(os, function.__name__) in able))
        setattr(os, function.__name__, function)
    os.fchmod = lambda fd, mode: chmod(fd, mode)
    vars(time)["strftime"] = strftime
    del vars(sys)["maxsize"]
    vars(sys)["__getattr__"] = attribute_of_sys
