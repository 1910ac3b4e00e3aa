"""Stands in for the sandbox under `kiln.testing`: notes what any process of a batch misses or lists.

It stops each process at each system call, as `strace` does, so it sees native code and other programs too.
"""

from __future__ import annotations

import contextlib
import ctypes
import errno
import os
import signal
import struct
from collections.abc import Callable

# Requests of `ptrace`.
SYSCALL, SEIZE, INTERRUPT, GET_SYSCALL_INFO = 24, 0x4206, 0x4207, 0x420E
# Mark the stops at system calls, follow `fork`, `vfork`, `clone` and `exec`, and kill all that is left at the end.
OPTIONS = 0x1F | 1 << 20
SYSCALL_STOP = signal.SIGTRAP | 0x80
# `struct ptrace_syscall_info`: the kind of stop, and then the call and two arguments, or else what it returned.
INFO, ENTRY = struct.Struct("B23xqqq"), 1
ALL_THREADS, AT_FDCWD, MAX_PATH_BYTES = 0x40000000, -100, 4096
# No address is lower than this, so a smaller first argument is a descriptor.
LOWEST_ADDRESS = 1 << 16
GETDENTS64 = 217 if os.uname().machine == "x86_64" else 61

Note = Callable[[str, str], None]
ptrace = ctypes.CDLL(None, use_errno=True).ptrace
ptrace.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p]


def trace_descendants(note: Note) -> None:
    """Forks, and returns in the child. The parent notes the looks of all that the child starts, and exits with it."""
    reader, writer = os.pipe()
    if (runner := os.fork()) == 0:
        os.close(writer)
        os.read(reader, 1)
        os.close(reader)
        return
    if ptrace(SEIZE, runner, None, OPTIONS) or ptrace(INTERRUPT, runner, None, None):
        why = os.strerror(ctypes.get_errno())
        print(f"warning: `ptrace` failed ({why}), so this test does not see native code miss a file", flush=True)
    os.close(writer)
    os._exit(follow(runner, note))


def follow(runner: int, note: Note) -> int:
    """Gives the runner's exit code."""
    info, arguments = ctypes.create_string_buffer(INFO.size), dict[int, list[int]]()
    while True:
        process, status = os.waitpid(-1, ALL_THREADS)
        if not os.WIFSTOPPED(status):
            if process == runner:
                return os.waitstatus_to_exitcode(status) % 256
            continue
        is_call, is_event = os.WSTOPSIG(status) == SYSCALL_STOP, status >> 16
        if is_call and process != runner and ptrace(GET_SYSCALL_INFO, process, INFO.size, info) > 0:
            stop, number, *given = INFO.unpack(info)
            # The process may have been killed, and an argument need not be a path.
            with contextlib.suppress(OSError, OverflowError):
                if stop == ENTRY:
                    arguments[process] = given
                    if number == GETDENTS64:
                        note("listing", os.readlink(f"/proc/{process}/fd/{given[0]}"))
                elif number == -errno.ENOENT:
                    note("start", first_missing(path_in(process, *arguments[process])))
        ptrace(SYSCALL, process, None, 0 if is_call or is_event else os.WSTOPSIG(status))


def path_in(process: int, first: int, second: int) -> str:
    """A call takes either a path, or a folder's descriptor and then a path."""
    has_folder = ctypes.c_int(first).value == AT_FDCWD or first < LOWEST_ADDRESS
    with open(f"/proc/{process}/mem", "rb", buffering=0) as memory:
        path = os.pread(memory.fileno(), MAX_PATH_BYTES, second if has_folder else first).partition(b"\0")[0]
    folder = f"fd/{first}" if 0 <= first < LOWEST_ADDRESS else "cwd"
    return os.path.join(f"/proc/{process}/{folder}", os.fsdecode(path))


def first_missing(path: str) -> str:
    path = os.path.realpath(path)
    while not os.path.lexists(os.path.dirname(path)):
        path = os.path.dirname(path)
    return path
