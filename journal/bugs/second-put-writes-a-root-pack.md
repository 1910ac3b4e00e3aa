# A put of a file of over 2 MiB that is stored already still writes a small pack

**Found** by the tests, once their module had grown past that size.

**How it showed.** Submitting that module again failed with `store_full` on full disks.

**Cause.** Not traced. The Merkle nodes above the first level go in a pack of their own, which seems to be written again.

**Test.** `a_second_put_of_a_large_file_stores_nothing_more` in `crates/store/tests/store/objects.rs` shows it, and is expected to fail.

**Still open.** It has no fix yet.
