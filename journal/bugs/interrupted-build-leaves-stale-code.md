# After a build was interrupted, the next could keep the code of a folder that had been replaced

**Found** independently, as a lead, and reproduced at caaf656.

**How it showed.** `kiln build` was killed, and a source folder was then swapped for an older one. The next build succeeded with the code that had gone.

**Cause.** What a build has read is noted when it ends. With no note, files were judged by their own times, which moving a folder above them does not change.

**Fix.** If the last build did not end, the local crates that it began are compiled again, and the local build scripts that it ran are run again.
That work is the cost. Crates from a registry are kept.

**Test.** `an_older_folder_is_noticed_after_a_build_that_was_interrupted` in `crates/cli/tests/writing/rebuilding.rs`. It failed without the fix.
The same lead named a symlinked subfolder of a watched folder. Edits, swaps and removals there were all noticed already, unless it held another package, which Cargo leaves out too.
