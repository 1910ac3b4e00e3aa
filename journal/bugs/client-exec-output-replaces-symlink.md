# `kiln exec --dir src -o .` replaced a symlinked `src` by a folder with only the new files

**Found** independently, at bdb6977.

**How it showed.** The link was lost, and the next command found no sources.

**Cause.** The merge removed whatever was in the way of a folder.

**Fix.** A first pass looks at every name. The command fails, and moves nothing, if a symlink or a file is in the way of a folder, a folder
is in the way of a file, or a mounted symlink would be replaced. The link is not followed, since an earlier program may have made it.
`exec_has_the_programs_streams_and_code_and_adds_its_files_to_a_folder` expected the link to be replaced; it now expects the refusal first,
and then all that it did before.

**Test.** `exec_moves_nothing_if_a_symlink_or_a_folder_is_in_the_way` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail
without the fix. The script and its control now hold.
