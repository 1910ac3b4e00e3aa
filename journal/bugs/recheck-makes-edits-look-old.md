# An empty cache and then another variable wiped edits

**Found** by building CMake projects in turn with Ninja.

**How it showed.** After `~/.cache/kiln` was cleared, the second build had another `PKG_CONFIG_PATH`, and unpacked an `ExternalProject` over the user's edits.

**Cause.** Each recheck moves the step's time in Ninja's log on, so older edits passed for the step's own work.

**Fix.** Edits are measured from the stamp's own time, and from the step's last run that was no recheck.

**Test.** cli `unpacked_sources_keep_their_edits`.

**Cost.** None.
