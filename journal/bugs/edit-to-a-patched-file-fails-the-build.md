# An edit to a patched file failed the build

**Found** by building CMake projects in turn with Ninja.

**How it showed.** `PATCH_COMMAND git apply` ran again after the user edited a patched source, and failed.

**Cause.** The patched file counted as an input.

**Fix.** For a step that applies patches, only the patches and the files that it names count.

**Test.** cli `an_edit_to_a_patched_file_is_no_reason_to_patch_again_but_one_to_the_patch_is`.

**Cost.** Such a step misses changes to other undeclared files.
