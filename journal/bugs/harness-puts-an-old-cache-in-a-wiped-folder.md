# The long run of the fault harness failed on a wiped node that would not start

**Found** by the 30-minute run on 87d3b3ad, with seed 101011 and [the earlier flags](../final-check.md#every-run).

**How it showed.** The cluster never settled after its last faults, since `n2` did not start. The harness then stopped every node, and its remaining reads and joins failed: 16 against durable join, and 116 against nothing lost.
Of each it printed six, all from after the 30 minutes. Its last reads of every result, and its comparison of pins, never ran.

**Cause.** The harness wiped `n2`, and in the same fault put an old copy of its reuse store back. Since 78dd0702 a node refuses a folder that has no mark and a `reuse` folder with files in it, because it would empty what may be a user's.
That happened to `n2` several times in the run, and a later fault cleared it each time but the last.

**What it still shows.** Through 349 faults of 24 kinds and 22,769 jobs, at a load of about 100, the checkers of one attempt, true bytes and bounded cancel reported nothing. Nor did they report a finished task that ran again, where f1f9ceeb had 245.

## Still open

The run stands as failed, and was not repeated. The refusal is meant, and names its remedy, so the harness should leave a wiped node's caches alone. That changes a fault test, and needs an independent check.
No test is expected to fail: only a run with `--rebuilds` or `--caches` that wipes such a node in its last faults shows it.
