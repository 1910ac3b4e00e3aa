# A child that waited for disk space was recorded with a module that had been collected
**Found** independently, at bdb6977.

**How it showed.** A parent found an embedded module by its handle, and then waited for room for its child's arguments. The module was evicted meanwhile, and the job failed with `unknown_object`.

**Cause.** What an attempt had found by name was held once, and never again.

**Fix.** A scratch remembers what it has found (`store/found.rs`), and renews those holds with those of its own packs. Each `persist` makes sure that they are of the latest [epoch](k1-stalled-commit.md), and the spawn carries that. If one has gone all the same, the task runs again. The same holds a copy of a tree that was read in place of a lost one, which no test covers.

**Test.** `what_an_attempt_has_found_by_its_handle_is_kept_while_it_lives` in `crates/store/tests/store/holds.rs`. It fails with the fix switched off. The script that showed it now holds, and so does its control.
