# A step that downloads left an empty file

**Found** by independent testing of `kiln ninja`.

**How it showed.** CMake's `file(DOWNLOAD)` exits with 0 when it cannot connect. The first build after Ninja's replaced the good file with an empty one.

**Cause.** The sandbox refused the socket, and nothing observed that.

**Fix.** Process 1 now refuses the socket, and first looks up `/.kiln-network`, so the attempt is in the result. Such a step counts as one that wrote outside the project: it runs on the user's machine, and is not repeated there without grounds. [ninja-seen](../ninja-seen.md) has the other designs.

**Test.** cli `a_step_that_is_refused_a_socket_runs_here_whether_or_not_it_fails` and `what_ninja_downloaded_is_neither_emptied_nor_fetched_again`.

**Cost.** A program that only probes for IPv6 as it starts runs on the user's machine too. Earlier native results are not reused.
