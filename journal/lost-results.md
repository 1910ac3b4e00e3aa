# When a lost result is computed again

**Problem.** In a release on 300 nodes, of which 30 were frozen, lost results were computed again 21 to 29 s later. Nothing was slow: a recomputation began only when a task missed the result,
and a parent reads its children's results at the end. So each one added its whole time to the build.

| Option | |
|---|---|
| Repair tells the writer's job | The catalog does not know jobs, and a pack is often in another shard than its job. |
| The parent's node watches what it has joined | A parent that is parked or lost watches nothing. |
| Recompute every result that has lost its holders | Most have been used already, and to make those again needs their own inputs, which may be lost too. |
| **The job's leader looks when nodes go down, and recomputes what is still likely to be needed** | It reads each live task once for each such loss, and not at all while only one node is down. |

A result counts as needed if a task that has not ended was given it, or if its parent has not ended and no task that has ended was given it. The catalog is asked first, since repair may have made a copy that no hint names.
Only a result that may be reused is recomputed early. Another may come out differently, and its holders may be back before anyone reads it.

It begins a second after the last holder is declared lost. A result inside a tree, or one whose root's pack has outlived its others, is still found only by its reader.
No rule of the ledger changed: the leader proposes the same command as for a reader. The release on 300 nodes has not been run again.

**Test.** `a_reusable_result_is_computed_again_when_its_holders_die_and_not_when_it_is_read` in `crates/cli/tests/cluster/borrowing.rs`.

## Checked independently

A parent wrote a blob, had a cached child transform it, read the result, and began a step of 70 s. Both blobs were then lost. 91f6ce3 finished the job undisturbed.
This build recomputed the result, which nothing needed. That missed its input, so the parent made a fresh start, which cancelled the step and ran it again. The answer was right.

Now a recomputation may cause a fresh start only once some task has missed its result. The leader keeps that in memory, since a task that is held up keeps asking, and so no rule of the ledger changed.
To forbid it for every recomputation would have made a real reader wait for three of them to fail. The test is `an_early_recomputation_restarts_no_parent_until_a_task_misses_its_result`.

At f1f9ceeb, four of eight nodes were killed for good while jobs waited with their children's results, in two runs. All 40 jobs succeeded and their results could be read, after 17 recomputations and no fresh start.
Two recomputations were early ones. An early one whose own input is lost was only read, and no fault was seen.
