# A job that returned one large file of a folder was charged for the whole folder
**Found** independently.

**How it showed.** A result of 4 MiB was still charged 60 MiB after 25 periods, and the next job failed with `over_quota`.

**Cause.** The tops of a writer's large files share a pack, and a recount charged for all that this pack refers to. Compaction did not cut those references, since the rest was kept for reuse.

**Fix.** The compactor notes the packs that needed packs refer to, but in which no needed object has a record. A recount does not follow references into those, unless a root that the compactor has not seen yet leads to them.
So the whole folder is still charged until the compactor's next round. The rest is then free, so it must be evictable: on nearly full disks the compactor no longer keeps a spare object whose root shares a pack of nodes with a needed one.
An output that takes up free data now has its links walked, and is charged only for the packs that it reaches. That walk was not measured, nor the eight bytes or so that shard 0's leader keeps for each needed root.

**Test.** `one_file_of_a_spare_folder_is_not_charged_as_the_whole_folder` and `the_rest_of_a_spare_folder_is_evicted_although_one_file_is_needed` in `crates/store/tests/store/quotas.rs`.
Both were seen to fail with the fix switched off. The script holds, and so does its control.
