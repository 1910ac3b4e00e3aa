# A file that a command moved to its scratch folder was deleted

**Found** by independent testing of the writer.

**How it showed.** A step's script ran `cp art $TMPDIR && rm art`, or `kiln exec -o .` ran `mv art /dev/shm`. Kiln exited with 0, and the file was nowhere.

**Cause.** Neither sandbox reported anything of its scratch folders, and the removal was applied.

**Fix.** Both report whether data was left there, and what was read. [scratch-folders](../scratch-folders.md) has the design and its costs.

**Test.** `a_source_that_a_script_puts_in_a_scratch_folder_is_kept`, `a_file_that_a_program_puts_in_a_scratch_folder_is_kept_and_named` and, for WASI, `a_file_that_a_program_moves_to_its_scratch_folder_is_kept_and_named`.
