# A sandboxed program made a later `kiln run` overwrite a file outside the output folder

**Found** independently, at bdb6977.

**How it showed.** A program made `.kiln-outputs` a symlink, and the next run wrote the mark through it.

**Cause.** The mark was tested and written by path.

**Fix.** Only a plain file counts as the mark, and it is only ever created, never opened again. No output may have its name, and `kiln exec
-o` does not add one to a folder that exists.

**Test.** `the_mark_of_an_output_folder_is_neither_followed_nor_planted` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail
without the fix. The script and its control now hold.
