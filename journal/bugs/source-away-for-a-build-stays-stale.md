# A build gave stale code if a source was away during another build, and an older folder then took its place

**Found** independently. [An earlier fix](older-file-during-build-stays-stale.md) caused it.

**How it showed.** Later builds kept the first folder's bytes.

**Cause.** The record of a file that could not be read was dropped.

**Fix.** It is kept.

**Test.** `an_older_folder_is_noticed_in_the_place_of_one_that_was_away_for_a_build` in `crates/cli/tests/writing/rebuilding.rs`. It fails on a build
from before the fix.
