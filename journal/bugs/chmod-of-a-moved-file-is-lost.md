# A `chmod` was lost if `kiln exec -o` was moving that file

**Found** by independent testing of commands.

**How it showed.** A file that was made private while the program ran came back public under its new name.

**Cause.** The new file has the mode that the program saw, and only bytes were compared.

**Fix.** A moved file whose metadata has changed since the command began counts as changed, so nothing is written.

**Test.** `a_file_that_is_made_private_while_a_program_moves_it_stays_private`.
