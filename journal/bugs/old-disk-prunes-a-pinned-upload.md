# One node that came back on an old disk made every node delete most of a pinned upload

**Found** independently, at 17a8669.

**How it showed.** A pack was pruned, collected, brought back whole by a node that had been off, and linked to by a new put. Then a holder started on
a disk with the pruned copy. The others pruned theirs, and `kiln get` failed for good.

**Cause.** If a holder that had once vouched for a pack reported fewer records, the catalog concluded that it had itself forgotten a pruning, as it
may after `force-recover`, and ordered it.

**Fix.** Such a copy is listed as *overpruned*, and does not count. Records are taken as pruned only once every listed holder has said that it lacks
them. So after a `force-recover` that lost a pruning, the pack stays short of copies, though readable, until its dead holders have been removed.

**Test.** `a_pruned_copy_on_an_old_disk_has_no_other_holder_prune_its_own` in `crates/catalog/src/tests.rs`. It was seen to fail without the fix. The
script and its control now hold. `a_copy_that_lacks_more_than_it_should_is_kept_and_counts_only_if_it_was_listed` now looks at who counts, not at how
many are listed.
