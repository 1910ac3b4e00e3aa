# A greedy user's turns at memory kept out another user's small jobs

**Found** independently, at 9d1264d. [Turns at memory](k20-large-task-starves.md) caused it.

**How it showed.** On a node of 256 MiB, one user had a lasting task of 100 MiB, one of 235 MiB and a stream of 10 MiB. Another's jobs of 40 MiB took up to 18 s.

**Cause.** A turn evicted the largest newcomer, whoever's it was. So the turn's own user could fill what was left with smaller tasks.

**Fix.** The turn's own user loses attempts first, and then the user who holds most.

**Test.** `a_turn_at_memory_keeps_out_its_own_users_newcomers_before_anothers` in `crates/worker/src/state/tests.rs`. Seen to fail without the fix.

**What was left.** A turn still evicted a newcomer that needed more than was left, though its user was within their share. On one node, jobs of 110 MiB beside a
long task of 220 MiB waited 6, 11, 21, 41 and 81 s, where none had taken 3 s.

**Second fix.** A turn evicts nobody who is within their share. A new attempt that is not expected to fit is handed back, so that it can go to another node, and
otherwise waits before it starts (`worker/state/turn_gate.rs`). In a job's first 30 s that wait is at most 2.5 s. The attempt then starts, and the large task
loses its turn if they do not fit. A user whose attempt has done that and then run for over 5 s loses this right for five minutes, whenever a turn has already let
in a task of theirs. `Start` has the job's age.

**Test.** `a_turn_neither_holds_up_nor_evicts_a_small_job_that_is_within_its_share` (160 s without the fix) and
`a_large_task_runs_beside_a_long_job_that_is_within_its_share_and_evicts_none_of_it` in `crates/shard/tests/shard/memory_turns.rs`. Both were seen to fail.

**Third fix.** Long jobs that came one at a time starved the large task, since their user never had a second task for the bar to apply to (`long-jobs-in-a-row-starve-a-large-task`).
That user is now barred outright, but only until one later turn has run its course. So each long jump may cost their small jobs the wait for one turn.
The test is `a_large_task_runs_between_long_jobs_that_come_one_at_a_time_*`.

**Still open.** If a long task and an endless stream of small jobs do not fit on their only node together, either a small job waits for the whole task or
the task never runs. Only moving a guest's memory to disk would avoid that. The small jobs now win, so that much of
[the large task's starving](k20-large-task-starves.md) is back. `a_large_task_runs_even_if_none_of_a_stream_of_small_jobs_fits_beside_it` is expected to fail.
