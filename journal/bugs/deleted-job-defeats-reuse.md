# A result was not reused if its job was deleted just after it ended

**Found** by the script for [another bug](k36-pruned-upload-misses.md).

**How it showed.** After `kiln delete` and a collection, an equal task ran again.

**Cause.** Only the collector marked a result's packs for the archive, when it met them in a job.

**Fix.** The leader that records a reusable result also marks the packs that it leads to, in batches, within half a period. Having `delete` wait for the collector would have taken minutes.

**Tests.** `a_reusable_result_is_marked_for_the_archive_though_no_job_lists_it` holds the store's part, and the script `testing/known-bugs/fixed/deleted-job-defeats-reuse` at a632d0b4 the whole.

**Cost.** One more read of the catalog for each such pack. If that leader dies before it has marked them, and the job is deleted too, the task still runs again.
