# A file that became a symlink during a put was followed, so a file outside the folder was stored

**Found** independently, at bdb6977.

**How it showed.** The tree had a plain file that held a key from outside.

**Cause.** Each file was opened by its whole path, long after the scan.

**Fix.** The scan and the read go a name at a time from the open root, and follow no symlink. If an entry has become something else, such as
a symlink or a pipe, the put starts again. That also lets a tree whose paths are near 4,095 bytes be put and got.

**Test.** `a_put_follows_no_symlink_that_takes_the_place_of_a_file_or_a_folder` and `a_tree_with_the_longest_paths_can_be_put_and_got` in
`crates/store/tests/store/local_disk.rs`. Both were seen to fail without the fix. The script and its control now hold.
