# A native command saw an empty folder if it renamed the one that it worked in

**Found** while the known issues were compared with the tests, at de893528. A test had it as a loud failure, and the list lacked it.

**How it showed.** `kiln exec --image IMAGE --dir . sh -c 'cd d; mv ../d ../e; ls'` printed nothing and exited with 0, so its result could be reused.

**Cause.** An overlay with no privilege cannot rename a folder of its lower layer. So process 1 [makes a new folder](../native-tools.md), and moves the contents there. A process that worked in the old one, or had it open, kept that.

| Option | Why not, or why |
|---|---|
| Fail the command if a process uses the folder | Most such scripts never look at it again, and succeed today. |
| Give the process `EXDEV` | `mv` then copies and deletes, which leaves the same empty folder. |
| Stop at the first such rename, and run again with that folder made anew beforehand | A loop over N folders would run N times. |
| **Note all such folders, let the run end, and then run again with them all made anew beforehand** | Chosen. [Hard links](../hard-links.md) work the same way, and the two share one loop and its limits. |

Only the last was built. Such a command now runs twice, and reads each file in those folders. Each rename of an input folder also reads the links to the command's descriptors. Neither was timed.

The sandbox's version is now 3, so no wrong result of an earlier release is reused.

**Test.** `a_process_keeps_an_input_folder_that_is_renamed_while_it_is_in_use` in `crates/native/tests/native/files.rs`. Its first case failed by hand at f6924c37.

**Still open.** Checked independently, 23 of 27 scripts gave what they do locally. To let the spoilt run end was partly a wrong guess.

- One that waits for a file in the lost folder never ends, as before. To stop it a second after its first loss should cure that, and was not tried.
- Under `set -e`, each run finds only one more folder. Such a script used to fail, and now takes a run for each.
- A renamed input folder that nothing uses gets another inode number.

The first and the last have tests in `open.rs`, beside that file.
