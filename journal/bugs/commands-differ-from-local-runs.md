# A command had no devices, paid for holes, and outlived most signals

**Found** independently, at b2310fb, from other build systems' bug reports.

**Devices.** `clang -x c -c /dev/null` failed. They are now found by their exact paths. A listed `/dev` would have hung any program that walks its root, on `zero`, and taken the name from projects that use it.
The first fix passed its test and failed with the real clang, which asks about a file's folder before it opens the file. So `/dev` appears, empty, when it is asked about.
That took the name from every program, as an independent check found: the working folder is the root, so one that asked whether `dev` existed could no longer write a file of that name.
The folder now appears only if an argument ends in a device's path. So clang does not find a device that only a response file or an `#include` names.

**Holes.** A hole took its size in the task's memory, and on the user's disk. A written file now keeps only the pages that were written, and a download seeks past each 32 KiB of zeros.
Memory used to bound how many zeros a guest could leave to be stored. The limit on bytes written now does, and is checked before a file is hashed.

**Signals.** Only SIGINT and SIGTERM cancelled the job, so closing a terminal left it running. Now any signal that is sent to end a process does, unless it was ignored at the start.

**Output at a limit.** A command that exceeded a limit lost its output, since a failure cannot hold objects. The streams now become the attempt's log, which is already stored, kept and charged, and `kiln exec` prints them from there.
Reporting such a command as a success with a flag was rejected: it would not have been retried, and every list of tasks would have shown it as fine.

**Tests.** `crates/wasi/tests/files/devices.rs`; `a_hole_takes_no_memory_on_the_node_and_no_disk_here` and `each_signal_that_ends_a_client_cancels_its_command` in `crates/cli/tests/cluster/tools.rs`.
`every_way_of_hoarding_reaches_the_limit` now writes single bytes far apart, where it made one hole. The test of Ctrl-C now stops a long write and the storing of a hole, where it stopped the filling of one.

**Still open.**

- Trees now keep hard links, [with a few exceptions](../hard-links.md#still-open).
- SIGKILL leaves the job running. That needs a lease between a client and its job.
