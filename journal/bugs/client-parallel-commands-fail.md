# Commands that shared an output folder failed on each other's staging folders

**Found** independently, at bdb6977.

**How it showed.** Under eight commands at a time, 13 of 480 runs and 31 of 480 execs failed with "No such file or directory".

**Cause.** Scans entered other commands' staging folders, and failed on whatever went after it was listed.

**Fix.** Scans leave out staging folders and locks, and no tree may bring those names. A run scans only the names that it writes, each with
an index of its own. A put starts again if something goes under it, and its third try leaves out what has gone.

**Test.** `a_put_beside_a_get_stores_nothing_of_its_staging_folder` and `a_put_starts_again_if_a_file_goes_or_is_overwritten_as_it_is_read`
in `crates/store/tests/store/local_disk.rs`. Both were seen to fail without the fix. The script and its control now hold.
