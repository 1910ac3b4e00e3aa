# A task that needed most of a node's memory never ran while another user kept submitting small ones

**Found** independently, at bdb6977.

**How it showed.** A task of 220 MB and 3 s had not run after 45 s on a node of 256 MiB, while 51 small jobs did.

**Cause.** It was over its user's share, so it was always the one to be evicted, and nothing held the small tasks back.

**Fix.** After 15 attempts it gets a turn (`worker/state/memory_turn.rs`), which doubles from 5 s each time that it is too short. Meanwhile other
users' new tasks on that node share what is left below the hard limit, which is at least a quarter of its memory, and one that grows past that is
evicted although it is within its share. Turns take at most half of a node's time. `kiln why` now says `memory` for such a wait, where it said `data`.
There is a new attempt event, and a new count in the ledger.

**Test.** `a_large_task_runs_while_another_user_keeps_starting_small_ones` in `crates/shard/tests/shard/progress.rs`. Seen to fail on the code before
the fix. The script now holds, and so does its control.

[A later fix](memory-turns-keep-out-small-jobs.md) took away a turn's right to evict users who are within their share, and says what that costs the large task.
