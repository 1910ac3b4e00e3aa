# Outputs that change all at once

**This design has been replaced by [a switch](output-switch.md).**

`kiln run` moved its outputs into place one by one. SIGKILL at the first move left 840 of 2,000 old files and no new one, and a power loss could do the same.

| Option | Why not, or why |
|---|---|
| Record the intent, and let the next command finish | The folder is torn until then, and what reads it next is seldom Kiln. |
| Leave the moves to a detached process | It does nothing for a power loss, or for a CI runner that kills the whole cgroup. |
| Rename the folder away, change it, and rename it back | It costs nothing for files that stay, but a crash leaves no outputs at all, and a reader finds none meanwhile. |
| Build the new folder of hard links, and exchange it with the old | Every folder gets a new inode at every build. A shell, a web server, a bind mount or a game's file watcher would be left in the deleted one. |
| **Exchange the folder with a stand-in of hard links, change it out of sight, and exchange them again** | The same links, and the folders stay the same folders. The moves and their undoing did not have to change. |

These were weighed by reasoning, and only the last was built (`files/write/stand_in.rs`). Only the deepest folder that holds every change gets a stand-in,
and a single change needs none.

## What it costs

A link and an unlink for each file in that folder, and three more syncs. A link also moves a file's status change time, which the index
trusts, so the next run would have read every output again. `files/local/renew.rs` stamps the files of 16 KiB or more anew, if they
had their old stamp just before the link and have kept their size and modification time. Smaller files are read again. An index of the
same files under another path, as for a later `kiln put` of the output folder, is not renewed.

`under_random_edits_a_run_sees_every_change_and_writes_only_what_differs` took a new status change time for a rewrite. It now compares the inode, the time of birth and the modification time.

## Checked independently

A real client was killed at each of its renames, links, unlinks and fsyncs, with one output and with three: 129 kills, and none tore the outputs. What lies around them fared worse.

| Fault | Fix |
|---|---|
| A file that another program made in the stand-in was deleted, if it had got the number of an inode that was linked and has gone since (1 of 2,000, with no crash). A save by rename, or a removal, was undone. | Each name is compared with what it had at the exchange, and the change is repeated in the target. |
| A file that was made while the links were being made was lost, if the run was then killed. | It is linked just after the exchange. A new folder gives each output its own stand-in. This was checked by hand, with `strace`'s delays. |
| After a kill, a shell that was in the folder is in the hidden one. `-o .` then wrote there and succeeded, while the path kept the old outputs. | That is refused. Files that such a shell makes there still go when the hidden folder is removed. |
| The staging folder beside the target stayed, with all the old outputs, until a later run needed one. | Every run looks for it. |
| A parent that may be written but not read failed the run. | Each output has its own stand-in. |

Two changed files among 20,000 of 3 kB cost 0.2 s of system time before stand-ins, and 2.0 s with them, at a load of 100. About 0.4 s is the links. Most of the rest is
reading every small file again in the next run. Files up to 256 KiB were all read again, so that limit is now 16 KiB.

A renewed stamp is weaker than a first one. It would hide an edit in place that is made between the link and the renewal, keeps the size, and sets the modification time back.

## What cannot be atomic

- The output folder itself cannot be exchanged if it is a mount point or its parent is read-only. Nor is it if it holds a folder that is no output, where another program may be
  writing. Each output then has its own stand-in. An output that turns from a file into a folder, or back, then takes two renames, and is missing between them.
- Another program that saves a file by renaming, just as the folders trade places, can get an error, or leave its previous version in place.
- NFS, SMB and most FUSE file systems have no exchange.
- `kiln exec -o` writes into the user's own folders, which other programs use. Each file is whole, which is more than the tool gives when it is killed locally.
- A `kiln get` into the output folder that begins during the few milliseconds of a stand-in can fail, with an error. Another `kiln run` opens the folder again and waits its turn.

**Tests.** `outputs_change_all_at_once_and_their_folders_stay_the_same_folders` looks at the folder throughout a write. `testing/known-bugs/fixed/sigkill-tears-outputs` at a632d0b4 kills a real client.
