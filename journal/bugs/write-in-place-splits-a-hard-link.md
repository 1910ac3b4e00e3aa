# A write in place parted a file from its other names

**Found** by independent testing of commands.

**How it showed.** A command appended to a file that had another name outside the folders that were sent. That name kept the old bytes.

**Cause.** The writer replaces a file by a rename, which it must to be able to undo that.

**Fix.** `linked_elsewhere` finds the files that have more names than the result does. A step that changes one runs on the client. `exec -o` fails if the program moved one or wrote into it, which the overlay's mark of a copy tells from replacing it, as `sed -i` does.

**Test.** `a_file_is_not_parted_from_a_name_outside_the_mounts_unless_the_program_replaced_it` and `a_steps_write_reaches_a_name_that_was_not_sent`.
