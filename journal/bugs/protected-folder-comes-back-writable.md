# A write-protected folder came back writable

**Found** by independent testing of commands.

**How it showed.** After a step's `chmod -R a-w out`, the folder had the mode 755.

**Cause.** The writer gave the owner all rights to every folder, so that it could fill it.

**Fix.** The plan has a last phase, which takes the right to write away once all files have moved. A folder that is protected already is opened first, if the command chose its mode.

**Test.** `a_folder_that_a_step_protects_comes_back_protected`.

**Cost.** A later command that opens such a folder, changes it, and protects or removes it again cannot be written back by a user other than root. A step then runs on the client, and `exec -o` fails and changes nothing. The owner always keeps the rights to list and enter.
