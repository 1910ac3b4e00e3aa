# When lost data cannot be put back, an ancestor starts afresh

**The problem.** [A recomputation](borrowed-bytes.md) helps only if it writes the very same packs. A native tool may put a time or an address in its output, so losing both copies of one object file
failed a whole build after six minutes. So did the loss of an argument that a parent had written, since the ledger knew only the writers of results. Two tests asserted the first failure, and a third expected the second.

**The rule.** Take the nearest task that is above both the data's maker and the task that needs it. Run it again, and give all its children new ids. That reuses what [renewals](renewals.md) already do
past 250,000 cancels, so the promises needed no new argument: old children keep their outcomes, their names do not show, and a client's cancel follows a task to its new id.
It is usually the maker's nearest live ancestor. It is higher if another branch got the same result by reuse.

## Should it replace recomputation?

The figures are counted from the rules, for a release whose root spawns 20,000 steps and has finished 15,000, with 5,000 running. They were not measured.

| Option | One lost result costs | Why not, or why |
|---|---|---|
| Only fresh starts | 5,001 runs and 14,999 lookups, or 20,000 runs with `--no-cache`. The job doubles in the ledger. | It would delete `restore.rs`, cuts and shared children from the product, though the ledger must keep its half for format 8's entries. But it cannot begin at once, since two nodes that reboot together would then restart every large job, so each loss would also wait a minute. And an inner result that a client has joined would be lost for good. |
| Fresh starts for native tasks, and recomputation for the rest | The same, in a native build | Compilers mostly do repeat themselves. A wrong guess costs one run, since nothing is put back unless the digests match. |
| Renew only the maker and what depends on it | 1 run, and its dependants | The ledger cannot see which results link to the lost packs, or what the parent has learnt from the old bytes. Each further discovery would be another restart. |
| **Recompute, and start afresh if that fails** | 1 run if the task repeats itself, and otherwise the first row and 1 | Built. No rule names a kind of task. |

## When

A node reports every pack that it misses, for any of its attempts, as soon as a holder is silent. That suits a recomputation, which is cheap. A fresh start waits until an attempt has itself given up on the data:
at once if its holders say that they lack it, and after `store.patience_ms` if they are down. It is not made while the leader can reach a holder that the attempt cannot.

One fault loses many writers' packs. The command names the attempt that needs them, and the first fresh start ends or replaces all such attempts, so the rest do nothing. A task starts afresh once for each writer, so nothing can loop.

Reuse needed no change: a hit already counts only if every pack that it needs has its copies on live nodes. The cluster test checks that a lost cached result runs again, and that a small one is reused.

`kiln get` of the old result first said that the cluster did not hold it, and advised a `put`. The job now remembers whose packs it gave up, and the answer is `object_lost`.

## Checked independently

On ten local nodes, native commands wrote random bytes, and every store was then emptied under their live parents. The cases were 3 and 40 makers that publish, a parent's and a client's cancels,
two branches that shared a result by reuse, inner parents, a leader that was killed meanwhile, and three losses in a row. Each job succeeded with bytes and names from one start only.
No earlier join changed, the lost outputs gave `object_lost`, and a client's cancel held under the new id.

A job that loses a reused result with two writers, which once hung, now makes both recomputations and then a fresh start, and succeeds.
`under_load.py` passed from formats 7 and 8. By reading, each changed transition of the ledger is behind `Rules`, or needs a command or a field that format 8 never wrote.

## Left

- An old result that the same fault took, and that nobody needed before the fresh start, gives `unknown_object`.
- The old children's results still count against the quota, beside the new ones.
- No test loses the result of a real native command. The tests' tasks differ by reading the clock.
- Running children are cancelled, even those that need nothing lost. A client that waits for one of them is told `cancelled`.
- A job that was live through the upgrade has no record of who wrote its earlier arguments.
- Nothing brings back an upload, or a part of a reused result that another job's other task wrote.

## Tests that were replaced

| Was | Now |
|---|---|
| `a_lost_result_that_comes_out_differently_fails_whoever_needs_it_and_says_so` | `a_lost_result_that_comes_out_differently_is_made_afresh_*`, and `a_fresh_start_waits_*` for the time that holders get |
| `a_job_fails_if_what_a_child_published_is_lost_and_comes_out_differently` | `a_lost_blob_that_a_child_published_is_made_afresh_if_it_comes_out_differently` |
| `a_restarted_parent_that_returns_what_it_gave_to_a_child_is_computed_again` asked that the recomputation succeed | It asks that the job succeed, and reads its whole result. |
