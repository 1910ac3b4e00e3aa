# A `.kilnignore` line with braces stored the file that it named, and left out another

**Found** independently, at bdb6977.

**How it showed.** `{3F2504E0}.key` left out `3F2504E0.key`. Some patterns with brackets differed from Git too.

**Cause.** The `ignore` crate's globs are not Git's.

**Fix.** `files/local/ignore.rs` has Git's patterns, and that crate has gone. A line that Git could never match, such as one with a
lone `[`, is an error. `patterns_mean_what_they_do_in_git` there has more cases.

**Test.** `braces_are_plain_in_an_ignore_file_and_a_folder_that_one_excludes_is_refused` in `crates/cli/tests/cluster/local_disk.rs`. It was
seen to fail without the fix. The script and its control now hold.
