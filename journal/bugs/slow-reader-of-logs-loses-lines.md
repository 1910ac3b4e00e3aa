# `kiln logs | less` on a running job lost lines, and exited 0

**Found** independently, at d3f51a3.

**How it showed.** It gave 6,510 of 12,000.

**Cause.** By the time that a node was asked, it had dropped the logs of attempts that the listing called live, and answered as if they were empty.

**Fix.** If an attempt of the first listing has left its node, the command lists the tasks again.

**Test.** `a_reader_of_logs_is_behind_if_an_attempt_has_left_its_node_since_it_was_listed` in `crates/cli/tests/cluster/watching.rs`. It was not run
without the fix; the script failed then, and now holds.
