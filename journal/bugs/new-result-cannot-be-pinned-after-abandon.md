# After `--abandon-data`, a newly joined result cannot be read or pinned

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** A tree lost a file, and a job made the same tree again. `kiln pin` of its handle timed out, and `kiln get` sometimes gave `object_lost`.

**Cause.** A handle was resolved to the first copy whose *root* had a holder that was up. That was often the broken one.

**Fix.** Resolving now hears every shard. If they list several copies, a holder is asked which is whole. It goes by the catalog if it can, and otherwise follows the links.
Reads, pins and jobs' arguments all resolve this way, whether the holders were removed, wiped or are only down. `kiln storage --abandoned` judges a pin by the copy that it keeps.

| Option | Why not |
|---|---|
| Supersede broken copies when data is abandoned | It misses holders that are wiped or down. |
| Have each job's output supersede broken copies, as an upload does | Every job would search every shard, and walk each earlier copy, before it could end. |
| Let a failed read of a file go back to the tree's other copies | A file does not know its tree, and each lost file would cost a search. |

**Test.** `a_whole_copy_of_a_tree_is_read_and_pinned_in_place_of_one_that_has_lost_a_file`.

**Cost.** A new call. Resolving asks each shard two questions instead of one, and takes 0.1 s more while a shard has no leader, or 3 s if the copy has packs in that shard.
