# `kiln run` removed a user's file that was inside an output

**Found** by independent testing of the writer.

**How it showed.** A saved game in `kiln-out/game/saves` was gone after the next run, which exited with 0. An input inside an output was checked only once, so a save just after that was lost too.

**Cause.** The folder's mark said that the folder was Kiln's, and nothing said which files were.

**Fix.** The mark now has a receipt for each file that a run wrote: a hash of its path and bytes. It is written before the moves and keeps the old outputs' receipts, so a killed run leaves both sets known.
`write/guard.rs` looks at each file that is to go, once before it is moved and again where nobody can save over it. One without a receipt is copied to the folder of edits, and an edited input fails the run.

Three other designs were not built. Leaving the file in place, or failing, would end the promise that an output is exactly its tree, and a `__pycache__` would stop every run. A `kiln-kept-*` folder beside the outputs would be deployed with them.
The index of uploads knows handles, but is a cache, and does not say who wrote a file.

**Test.** `a_run_saves_the_users_files_that_an_output_displaces_and_none_of_its_own`, `a_file_that_is_edited_between_its_check_and_its_move_is_saved_again` and `an_output_may_replace_an_input_only_as_it_was_stored`.

**Cost.** Each displaced file is read once more, and the mark takes 34 bytes for each file. An earlier release's folder has no receipts, so the first run saves all that it replaces there. A user's symlink or empty folder is not saved.
