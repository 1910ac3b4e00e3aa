# A failing check passed after plain Ninja

**Found by** independent testing of [rechecks](../ninja-rechecks.md), which had caused it.

**How it showed.** Ninja ran `check && touch stamp`, and an undeclared input was then broken. Kiln saw the check fail, warned once and exited 0.

**Cause.** Any failure of a stamp step that Kiln had not observed was taken for that of a patch which cannot be applied twice.

**Fix.** That exception is deleted. If a file that the step reads has changed and it changes nothing undeclared, its failure counts.

**Cost.** A patch that refuses silently to apply twice now fails the build, if the user has edited a file that it reads since Ninja ran it.

**Test.** `a_check_that_ninja_ran_fails_*`.
