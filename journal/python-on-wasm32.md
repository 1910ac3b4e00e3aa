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

| What differs | Now |
|---|---|
| `struct`'s and `array`'s native `l`, `L`, `n`, `N` and `P` | They become `q` and `Q`, which have Linux's size and alignment. An array's `typecode` then says `Q`. |
| `hash()` of a number or a tuple, and a float as a seed | They follow Linux's rules, except inside a `__hash__` method, which must agree with C. |
| `sys.maxsize` | The user's code gets Linux's. Passing that to C raises. Setting it for everyone would break `gzip`, which does so. |
| The order of a set of tuples, floats or large ints | **Stays.** `Py_hash_t` is the size of a pointer throughout CPython, and sets index by it in C. The order is the same in every attempt. |
| `memoryview.cast("L")` | **Stays.** It is a method of a built-in type, so it needs a patch to CPython. |

## A skipped import's effects

| Option | Why not |
|---|---|
| Refuse a file that has both a native package and an async task | That is the documented way to write a pipeline. |
| Fail on each later use of stateful parts of the standard library | That is a list, and it fails code that makes its own settings. |
| Import the package from the image, and keep it | It may take other branches without its native dependencies, and give wrong values. |
| **Run it from the image if it is all Python, and then lose its names** | Each async task in such a file pays for compiling it. |

A package with native code cannot run in WebAssembly, and nothing short of running it tells what it does. That stays open: `an_async_task_misses_what_a_skipped_package_with_native_code_does_to_the_standard_library`.

`try: import numpy` used to take the branch for a machine without it. If the user's Python or an image has the module, the whole `try` is now skipped, and its names are lost. Anywhere else, the miss fails the task.
