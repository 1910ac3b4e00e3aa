# A cached task's garbage uses up its user's quota

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** A cached task wrote 1.5 MB that it dropped, and returned 5 kB. Five such jobs counted as 7.5 MB, and the next failed with `over_quota`. Seven now count as 38 kB.

**Cause.** A writer paid for the whole of each pack that they need, since compaction would shrink it. But a reusable result's packs stay whole while there is room.

**Fix.** The writer does not pay for what is kept only for reuse, if that would otherwise be pruned. A pack that a newer job or pin reaches is charged in full until the compactor has looked again.
To prune such packs instead would lose reusable results, which cannot be listed.

**Test.** `what_is_kept_only_for_reuse_is_not_charged_although_its_pack_is_needed`.

**Cost.** The compactor always keeps its list of roots, and a recount takes four more bytes for each pack.
