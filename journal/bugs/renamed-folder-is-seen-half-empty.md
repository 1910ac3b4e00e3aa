# A renamed folder was seen half empty

Found by independent testing of native commands. One process renamed a mounted folder of 3,000 files while another listed it, and found ever fewer.

**Cause.** Process 1 moves the entries one by one. The command was run again only if one of its processes had the folder open at the start of that.

**Fix.** No run counts in which an input folder had to be remade, so the search of the processes' descriptors is gone. The folder also keeps its inode number now. See [overlay-and-linux.md](../overlay-and-linux.md).

**Test.** `an_input_folder_is_renamed_in_one_step`, `a_process_keeps_an_input_folder_that_is_renamed_while_it_is_in_use`.

**Cost.** Every command that renames an input folder runs at least twice.
