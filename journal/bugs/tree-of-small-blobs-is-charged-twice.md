# A tree of many small blobs counts twice against its user's quota

**Found** independently. [An earlier fix](gatherer-of-small-blobs-cannot-be-recomputed.md) caused it.

**How it showed.** A tree of 10 MB, from a task that was limited to 16 MiB, failed with `over_quota` under a quota of 15 MB.

**Cause.** Small blobs that do not fit in their handles are charged in packs of their own, and again in the attempt's.

**Still open.** The fixes that caused it are kept, since before them such a task failed for memory however much room its user had. [Its
script](../../testing/known-bugs/answers/tree-of-small-blobs-is-charged-twice) shows it.
