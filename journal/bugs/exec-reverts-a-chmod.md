# `kiln exec -o` reverted a `chmod -x`

**Found** by independent testing of the clients.

**How it showed.** The user cleared a file's executable bit while a program edited the file. The bit came back.

**Cause.** The result's bit always won, though the program had only kept what it was given.

**Fix.** If the program left the bit as it found it, the bit on disk stands.

**Test.** `a_file_that_loses_its_executable_bit_while_a_program_edits_it_does_not_get_it_back`.
