# A cached result missed for five periods after it was archived
**Found** independently. Its script showed it at 17a8669.

**How it showed.** A task ran again although its blob was in the archive.

**Cause.** The catalog refuses a pack for five periods after collecting it, so that it does not come back while its copies are being deleted.

**Fix.** A holder says when it has just restored its copy, and the catalog then lists the pack again.

**Test.** `a_pack_that_is_restored_from_an_archive_is_listed_although_it_has_just_been_collected` in `crates/catalog/src/tests.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.

That first fix still missed if only one holder had the pack: its second copy was made at once, and deleted if the catalog heard of it before the restored one. A holder now
reports what it has restored before it answers. `a_results_objects_outlive_its_job_the_catalog_a_restart_and_one_of_their_holders` in `crates/cli/tests/cluster/reuse.rs` failed without that.
