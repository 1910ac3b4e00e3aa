# The long run of the fault harness failed on a wiped node that would not start

**Found** by the 30-minute run on 87d3b3ad, with seed 101011 and [the earlier flags](../final-check.md#every-run).

**How it showed.** The cluster never settled after its last faults, since `n2` did not start. The harness then stopped every node, and its remaining reads and joins failed: 16 against durable join, and 116 against nothing lost.
Of each it printed six, all from after the 30 minutes. Its last reads of every result, and its comparison of pins, never ran.

**Cause.** The harness wiped `n2`, and in the same fault put an old copy of its reuse store back. Since 78dd0702 a node refuses a folder that has no mark and a `reuse` folder with files in it, because it would empty what may be a user's.
That happened to `n2` several times in the run, and a later fault cleared it each time but the last.

**What it still shows.** Through 349 faults of 24 kinds and 22,769 jobs, at a load of about 100, the checkers of one attempt, true bytes and bounded cancel reported nothing. Nor did they report a finished task that ran again, where f1f9ceeb had 245.

## Fix

The first plan was for the harness to leave a wiped node's caches alone. But the harness was right: nothing in a cache is promised, so no state of one may keep a node from starting. An interrupted `rm -r` can leave the same folder.

A node now tells its own caches by their names: a reuse store has only tables named by 16 hex digits and its tally, and the cache of chunks only numbered files with an index among them. Anything else there is still refused, as a user's.
A mark inside each cache was the other option. Both caches delete whatever they do not know, and caches of earlier releases have none. The harness is unchanged.

Test: `a_nodes_own_caches_are_no_reason_to_refuse_a_folder`. The 30-minute run has not been repeated.
