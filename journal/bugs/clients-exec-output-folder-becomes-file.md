# If a program replaced a folder by a file, `kiln exec -o .` failed after writing some of its files

**Found** independently, at bdb6977.

**How it showed.** The error named no path, and the folder was half old and half new.

**Cause.** The merge stopped at its first failed rename.

**Fix.** The merge first looks at every name, so it now fails with the path, and changes nothing. It still does not remove the folder, since
a program's deletions are not kept.

**Test.** `exec_moves_nothing_if_a_symlink_or_a_folder_is_in_the_way` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail
without the fix, at an earlier case than this one. The script and its control now hold.
