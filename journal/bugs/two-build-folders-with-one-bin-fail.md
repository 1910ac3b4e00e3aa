# Two build folders that share `bin/` failed

**Found** by independent testing of [the rule for rechecks](../ninja-rechecks.md#one-rule), which caused it.

**How it showed.** After a release build, every debug build failed, naming a program or a copied asset that nobody had edited.

**Cause.** What Kiln had written for another build folder passed for the user's edit.

**Fix.** Before it refuses, a recheck asks the other folders' memories. Such a file, or a compiled output, is saved and replaced.

**Test.** cli `two_build_folders_can_write_the_same_files`.

**Cost.** A copy of each version that is replaced. What plain Ninja copied for the other folder still passes for an edit.
