# `kiln exec -o` and `kiln get -o` overwrote any file that was not mounted

**Found** by an independent reading of the promises.

**How it showed.** A result with the name of a user's file replaced it, with no check and no copy. The manual called that intended.

**Cause.** Only `kiln run` could tell its own earlier outputs from the user's files.

**Fix.** Both now have receipts, and save what has none. See [the rule for replacing a file](../replacing-a-users-file.md).

**Test.** `a_get_saves_the_file_that_it_replaces_unless_an_earlier_get_wrote_it` and `a_file_that_the_program_was_not_shown_at_its_path_*`.
