# A `kiln get` whose terminal closed left its partial download behind

**Found** independently, at bdb6977.

**How it showed.** After SIGHUP a hidden folder stayed beside the target.

**Cause.** Only SIGINT and SIGTERM were caught, and nothing removed an old staging folder.

**Fix.** A download stops on SIGHUP too, unless that is ignored, as under `nohup`. A staging folder is locked while it is in use, and the
same user's next download into that folder removes one that is not. One from another boot or machine is left for a day first. Each download
now lists the folder that it writes in.

**Test.** `a_get_that_is_hung_up_on_leaves_nothing_and_the_next_removes_what_a_killed_one_left` in `crates/cli/tests/cluster/local_disk.rs`.
It was seen to fail without the fix. The script and its control now hold.
