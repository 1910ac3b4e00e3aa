# `flock PROJECT kiln build PROJECT` waited for ever, and said nothing

**Found** independently, at bdb6977.

**How it showed.** A build with nothing to compile never ended while its caller had locked the project's folder.

**Cause.** Kiln locked that same folder.

**Fix.** It locks `kiln.lock` in the target folder, and says so when it has to wait.

**Test.** `a_build_needs_neither_the_lock_on_its_folder_nor_an_open_standard_error` in `crates/cli/tests/writing/rebuilding.rs`. Without the fixes it
failed at its first half. The script holds, with its trigger and without.
