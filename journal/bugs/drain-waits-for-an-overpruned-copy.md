# `cluster drain` never returned for a node whose copy of a pack had been pruned before the pack came back whole

**Found** independently, at 17a8669.

**How it showed.** It said "waiting for the last packs to be reported" for as long as the file was pinned.

**Cause.** The catalog neither listed that copy nor had it deleted, and a drain waits for one or the other.

**Fix.** The copy is [listed, without counting](old-disk-prunes-a-pinned-upload.md).

**Test.** `a_copy_that_lacks_too_much_is_listed_so_that_its_node_can_be_drained` in `crates/catalog/src/tests.rs`. It was seen to fail without the
fix. The script and its control now hold.
