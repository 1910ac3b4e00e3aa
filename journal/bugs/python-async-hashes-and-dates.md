# An async Python task's hashes and dates were not Linux's

**Found** by independent testing of the Python layer. The hash of a dataclass, a frozenset or a fraction had 32 bits, sets had another order, and `strftime` gave an empty text for `%k`, `%l`, `%P` and `%^b`.

**Cause.** A Python function imitated Linux's hash for three types. WASI's `strftime` returns zero for a format that it lacks, which CPython takes for an empty result.

**Fix.** CPython is [compiled with 64-bit hashes](../python-on-wasm32.md#32-bits), and the imitation is gone. `strftime` handles flags and widths itself, gives WASI one plain conversion at a time, and raises for any that it does not know.

**Test.** `an_async_task_has_the_sizes_modes_links_and_arguments_of_plain_python`, which compares over 3,000 conversions with glibc's.
