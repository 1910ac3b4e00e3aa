# A stalled upload failed the build

**Found** by [the last check](../final-check.md#one-build-on-d39fd43a), once.

**How it showed.** `kiln ninja` stopped with "the upload stalled" after its link to one node was cut for longer than `store.hold_ms`.

**Cause.** The cluster drops an unfinished upload after that time, and the client gave up, though it still had the files.

**Fix.** `put_path.rs` sends the folder again, within the tries that it has for a folder that changes. A stall in the last try still fails the build.

**Test.** `an_upload_that_the_cluster_has_given_up_on_is_made_again` pauses the client. A cut link was not tried.
