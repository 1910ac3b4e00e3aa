# Giving an async Python task Linux's answers

## File modes

WASI has no modes, and CPython's `chmod` does nothing there. A tree has an executable bit, which Kiln's file system kept and could not show.

| Option | Why not |
|---|---|
| Raise from `chmod` and `st_mode` | `shutil.copytree` and `tarfile` use both, and packaging is ordinary work. |
| A table of modes in Python | It would have to follow renames and links, and could not see a mounted file's bit. |
| A new host call | Every guest's interface would change for one guest. |
| **Keep the mode in the file system's node** | `stat` has it in the padding of WASI's record, and a flag that WASI leaves undefined sets it. |

Modes are shown and kept, but not enforced: a task can write a file that it has made read-only, as root can.

## 32 bits

A 64-bit interpreter needs `wasm64`. WASI preview 1 has 32-bit pointers in its calls, and so does the component model as Kiln's guests use it. So the C library and every host call would need a second form. That was not tried.

The first fix wrapped `hash`, `struct` and `array` in Python. It knew the hashes of three types, and could not reach a set's order or `memoryview`. I had written that `Py_hash_t` is the size of a pointer throughout CPython, but that is one `typedef` and about fifteen lines that assume it. Clang's `-Wshorten-64-to-32` and a search for conversions to and from `int` found them.
So `cpython.sh` now changes those lines, and the tables of `struct`, `array` and `memoryview`, and the wrappers are gone. A cross-build also hashes strings with FNV unless it is told to use SipHash. The module grew from 20.7 to 21.2 MB, and a task still fits in 23 MiB.

`sys.maxsize` is Linux's only for the user's code, and passing that to C raises. Setting it for everyone would break `gzip`, which does so.

## The last bit of a sine

This stays, because Linux has no one answer to give. glibc chooses its code by the processor. On one machine with glibc 2.36, hiding the fused multiply-add with `GLIBC_TUNABLES` changed 137 of 200,000 values of `sin(i / 7)`, and 168 of `(i / 255) ** 2.2`.

| Option | Why not |
|---|---|
| Round correctly | With 40 digits of `decimal`, 34 of 40,000 powers still differed from glibc's. |
| Compile glibc's functions | They would match one version on one kind of processor, and their licence is the LGPL. |
| Raise from these functions | That refuses `x ** 0.5` and `random.gauss`. |

Test: `an_async_tasks_sines_differ_in_their_last_bit`.

## A skipped import's effects

| Option | Why not |
|---|---|
| Refuse a file that has both a native package and an async task | That is the documented way to write a pipeline. |
| Fail on each later use of stateful parts of the standard library | That is a list, and it fails code that makes its own settings. |
| Import the package from the image, and keep it | It may take other branches without its native dependencies, and give wrong values. |
| **Run it from the image if it is all Python, and then lose its names** | Each async task in such a file pays for compiling it. |

A package with native code cannot run in WebAssembly, and nothing short of running it tells what it does. That stays open: `an_async_task_misses_what_a_skipped_package_with_native_code_does_to_the_standard_library`.

`try: import numpy` used to take the branch for a machine without it. If the user's Python or an image has the module, the whole `try` is now skipped, and its names are lost. Anywhere else, the miss fails the task.
