# Equal cached tasks ran twice if a leader stalled for under a second

**Found** independently, at bdb6977.

**How it showed.** With leaders paused for 0.7 s at a time, one task ran 6 times for 12 equal jobs.

**Cause.** A shard that did not answer in 300 ms was taken to have no claim, or to have lost the owner.

**Fix.** Those tasks are searched for again, until the shard has been silent for 3 s. After that it is not waited for until it has answered. So when a
shard loses its leader, other shards' cached tasks can be held up once for 3 s, where it was 300 ms. A longer stall, or a new leader, can still make
equal tasks run twice, as docs/sdk.md says.

With only that, the script ran the task twice, in 4 of 4 runs: its pauses also cause elections, and a new leader knows no claims. So a new leader claims
the keys of its own tasks that have begun, and a waiter names the owner that it has been waiting for. To leave time for that, the waiting cached tasks that
a new leader adopts are looked up 750 ms later, if their keys are that shard's. A claim is still lost if neither its owner nor a waiter brings it back.

**Test.** `a_shard_that_stalls_is_asked_again_*` in `crates/shard/src/leader/search.rs`, `a_new_leader_learns_a_keys_owner_*` in `claims.rs` beside it, and
`a_new_leader_claims_the_keys_*` in `crates/scheduler/src/tests/scenarios.rs`. Each was seen to fail with its fix switched off. The script now holds, and so
does its control.

**Still open.** Equal tasks can still run twice if a leader stalls for 3 s, or if a claim is lost in an election.
`no_task_runs_beside_an_equal_one_while_a_leader_stalls_for_four_seconds` in `search.rs` shows the first, and is expected to fail.
