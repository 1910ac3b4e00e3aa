# Configuring again wiped edits in fetched sources

**Found** by independent testing of `kiln ninja` at 79287ab4.

**How it showed.** With Kiln as `CMAKE_MAKE_PROGRAM`, each configure unpacked a `FetchContent` archive again.

**Cause.** The step that makes the folders ran on the user's machine, and was taken to read all that is in them. Running it again touched its stamp, which made the download step stale.

**Fix.** A local [recheck](../ninja-rechecks.md) whose outputs come back the same keeps their times. Kiln no longer withdraws a step from Ninja's log for its own doubt.

**Test.** cli `a_step_that_only_makes_a_folder_outside_does_not_have_it_unpacked_again`.

**Cost.** None known.
