# A stamp hid a change from local steps

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** After a change to an `ExternalProject`'s `CMAKE_ARGS`, Kiln configured it and never built it.

**Cause.** An output that came back with the same bytes kept its time, so an unobserved follower saw no change.

**Fix.** A step that Ninja would run dates all that it writes, and [makes its followers due](../ninja-graph.md). A `restat` step sees its old outputs, so that it can leave them alone.

**Test.** cli `a_local_step_follows_a_stamp_that_is_touched_again`.

**Cost.** Followers of a `restat` step that rewrites the same bytes are now sent, as Ninja would run them.
