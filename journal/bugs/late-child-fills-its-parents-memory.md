# One late child made a parent that joins its children in order fail with `memory_limit`

**Found** independently, at d3f51a3.

**How it showed.** A parent of 32 MiB added up 3,000 results of 60 KB. It failed whenever another node was paused for 6 s.

**Cause.** While it waited for one child it was handed the results of all the others, and the SDK kept each.

**Fix.** The SDK keeps 1 MiB of results that nothing has awaited yet. Of the rest it keeps only the handles, and gets the value with a new host call,
`recall`, when it is awaited. If the result has been computed again and differs, the parent restarts. Each recall is one call to the leader, which was
not timed. Projects need `kiln new --sdk-only`.

**Test.** `results_that_come_before_they_are_awaited_do_not_fill_a_parents_memory` in `crates/cli/tests/cluster/memory.rs`. It was seen to fail
without the fix. The script and its control now hold.
