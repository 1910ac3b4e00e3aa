# A folder that a `.kilnignore` above excluded was stored whole, if it or a folder in it was named

**Found** independently, at bdb6977.

**How it showed.** `private/` did not stop `kiln put project/private`.

**Cause.** Only the entries below the root were matched, and not the root or the folders above it.

**Fix.** Such a path is refused, as by `git add`, and the error names the ignore file. `kiln put --no-ignore` stores it, and `run` and
`exec` take that handle. A single file that is named is still stored, as the documents now say: ignore files apply to storing a folder, and
a built tool is often an ignored file.

**Test.** `braces_are_plain_in_an_ignore_file_and_a_folder_that_one_excludes_is_refused` in `crates/cli/tests/cluster/local_disk.rs`. It was
seen to fail without the fix. The script and its control now hold.
