# An async Python task lost file modes, 64-bit sizes and a skipped import's settings

**Found** by independent testing of async Python tasks. The skipped import was a known issue.

**How it showed.** An archive's members had the mode 000, and `chmod` did nothing. `struct.pack("L", ...)` wrote four bytes. A package's setting of the root logger was missing.

**Cause.** WASI has no modes, wasm32's `long` has 32 bits, and a skipped import was taken to bind only a name.

**Fix.** [python-on-wasm32](../python-on-wasm32.md) has each, and what is left.

**Tests.** `an_async_task_has_the_sizes_modes_links_and_arguments_of_plain_python` and `an_async_task_sees_what_a_skipped_package_that_is_all_python_did_to_the_standard_library`.
