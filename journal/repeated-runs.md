# What a run that changes nothing keeps

**Problem.** A blob of up to 4 KiB travels inside its handle, so a finished job's record has the bytes of every small result, and again of every argument. A run in which 4,000 results
of 3,000 bytes were all reused kept 19 MB more, for a week, at its user's expense. The target was 100 KB, which is 25 bytes a task.

**The limit.** What is really new in such a run is the order of its tasks and a few times for each: some 10 to 20 bytes a task.

| Option | |
|---|---|
| Drop the bytes of reused tasks from the record | An inner task must give the same outcome for a week. |
| Point at the reuse store | It may lose anything. |
| Give each small blob a record in a pack, and keep handles | 6,000 handles are 200 KB, and small values are no blobs. |
| Have a segment name an earlier one as its base | The ledger would have to keep chains of segments past their expiry, and runs go to different shards. |
| **Lay the record out so that runs have equal bytes, and let the store share chunks** | The ledger, the collector and the quotas need no change. A segment is a blob with links into older packs, as an edited upload is. |

A task's key depends on its spec and its parent's key, and not on its job. So a large job's *contents*, which are each task's key, spec and outcome, are written in order of key,
in sections of about 64 tasks that end where a key says. The *outline* has the rest, and names each task by its place in that order, since its key alone would take 16 of the 25 bytes.
The writer finds earlier packs by their hooks, as an upload does, and links only to those of the same user that have three copies.

These are the mean of three such runs after a first, for one copy, on a local cluster. Half of the tasks take another's result as their argument.

| | The first run keeps | Each later one |
|---|---|---|
| Format 9 | 19 MB | 19 MB |
| Contents and outline | 18.9 MB | 209 KB |
| **Small blobs by themselves, once each and in order of hash. No scheduling hints, and no note that a task was equivalent to itself.** | 12.7 MB | **57 KB** |

The last row's changes were not measured apart. Blobs were taken out for another case: an edit to a tree changes the key of every task that is given it, and few of their results. That case was not measured.
The outline is 33 KB of the 57, or 8 bytes a task, and the rest is the chunk and the Merkle nodes around it. Zstandard's levels 1 to 12 gave the same size within 4%, and 16 and 19 were larger.

**Costs.** A task that changes costs the chunk of about 32 KB that it lands in, and the one that its old form leaves. So a run in which a tenth of such tasks change shares little.
If all three copies of one pack are lost, the inner tasks of several runs become unreadable, and not only of one. A job of under a megabyte shares a segment with other users', and is still charged its whole length.

**Test.** `a_run_whose_results_are_all_reused_does_not_store_them_again` in `crates/cli/tests/cluster/history.rs`, which also deletes the first run and reads the second.
