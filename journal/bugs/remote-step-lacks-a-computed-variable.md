# A `--remote` step missed a variable whose name it computed

**Found by** independent testing of accepting results.

**How it showed.** A generator found `GAME_MODE` unset, and its output was accepted.

**Cause.** Kiln searched what a step had read for variables' names. Nothing can see the read itself.

**Fix.** While any variable is withheld, such a step stays here unless the user gives `--drop-env` or `--cache=shared`. The build ends by saying so.

**Test.** `a_named_step_goes_without_a_variable_only_if_the_user_allows_that`.
