# A job failed with "every copy is lost" while its lost result was being computed again

**Found** independently, at bdb6977.

**How it showed.** An earlier job had stored the same bytes, and both holders were wiped. The leader began to run the task again, but its
reader did not wait.

**Cause.** A read tried each copy of the object, and blamed only the last. That was the earlier job's, which the leader could not compute
again.

**Fix.** Every lost copy is blamed, and the reader's own is kept longest.

**Test.** `the_writer_of_every_lost_copy_of_an_object_is_named` in `crates/store/tests/store/borrowing.rs`. It was seen to fail with the fix
switched off. The script now holds, and so does its control.

When every holder answers that it lacks the data, a task's six attempts [now take their six minutes too](rest-lost-verdict-comes-in-seconds.md).
