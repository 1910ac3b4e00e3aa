# A put of a file of over 2 MiB that is stored already still writes a small pack

**Found** by the tests, once their module had grown past that size.

**How it showed.** Submitting that module again failed with `store_full` on full disks.

**Cause.** The Merkle nodes above the first level go in a pack of their own. An upload finds stored packs by their chunks, so it never found that one.

**Fix.** If such a pack is all that the upload of a blob would write, it first looks the blob up by its handle, and commits that copy. A node verifies it as it would any upload, and if that fails the pack is written after all.
That adds one query of each shard to such a put, which was not measured. A large folder that is put again without the client's index still writes its Merkle nodes, since the index needs a link to each.

**Test.** `a_second_put_of_a_large_file_stores_nothing_more` in `crates/store/tests/store/objects.rs` was expected to fail, and now passes.
