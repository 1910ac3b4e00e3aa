# A result was reused under another limit on memory

Found by independent testing of reuse. `grep MemTotal /proc/meminfo` printed 256 MiB under `--memory 512MiB`.

**Cause.** A native command is told of its limit, which was not in its key.

**Fix.** It is now. Recording only whether the command had asked would have gained little, since GCC and the C library's `qsort` both call `sysinfo`.

**Test.** `a_result_is_not_reused_under_another_limit_on_memory`.

**Cost.** A step that needs more than the default memory is found by a new checkout only once that has run out of memory too.
